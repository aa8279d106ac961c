/** Applies committed entries to a source's store, and commits its checkpoints. */
@NullMarked
package io.livemirror.cluster.source.replay;

import org.jspecify.annotations.NullMarked;
