package io.livemirror.connector.postgres.schema;

import java.util.Set;

/** The partitions and children with a new file that had no page at {@code lsn} and {@code micros}, which follow a reading of the catalog. */
public record MemberSizes(Set<Long> emptyOids, long lsn, long micros) {}
