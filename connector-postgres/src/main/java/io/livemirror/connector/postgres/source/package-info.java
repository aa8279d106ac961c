/** Access to a PostgreSQL server: its settings, publication, replication slot and stream. */
@NullMarked
package io.livemirror.connector.postgres.source;

import org.jspecify.annotations.NullMarked;
