/** Keeps the snapshots of long queries readable on every replica, through pauses, restarts and moves. */
@NullMarked
package io.livemirror.cluster.source.pin;

import org.jspecify.annotations.NullMarked;
