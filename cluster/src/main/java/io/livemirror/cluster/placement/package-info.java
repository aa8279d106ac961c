/** Moves replicas when nodes are added, drained, lost or unevenly loaded. */
@NullMarked
package io.livemirror.cluster.placement;

import org.jspecify.annotations.NullMarked;
