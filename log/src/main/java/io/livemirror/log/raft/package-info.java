/** Raft groups that share one write-ahead log and one connection per pair of nodes. */
@NullMarked
package io.livemirror.log.raft;

import org.jspecify.annotations.NullMarked;
