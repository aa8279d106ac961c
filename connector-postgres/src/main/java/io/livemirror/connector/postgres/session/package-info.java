/** The runtime's interfaces for PostgreSQL: the replication stream, the catalog readings and COPY. */
@NullMarked
package io.livemirror.connector.postgres.session;

import org.jspecify.annotations.NullMarked;
