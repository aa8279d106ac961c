package io.livemirror.connector.postgres.schema;

import java.util.Set;

/** The partitions and children with a new file that had no page at {@code lsn}, which follows a reading of the catalog. */
public record MemberSizes(Set<Long> emptyOids, long lsn) {}
