/** Runs the replicas of the sources that are placed on this node. */
@NullMarked
package io.livemirror.cluster.source.host;

import org.jspecify.annotations.NullMarked;
