/** Hosts a node's replicas of sources: ingest, replay, checkpoints and watermarks. */
@NullMarked
package io.livemirror.cluster.source;

import org.jspecify.annotations.NullMarked;
