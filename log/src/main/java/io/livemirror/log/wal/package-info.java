/** One write-ahead log for all of a node's replication groups. */
@NullMarked
package io.livemirror.log.wal;

import org.jspecify.annotations.NullMarked;
