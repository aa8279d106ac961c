/** Writing, restoring and deleting checkpoints. */
@NullMarked
package io.livemirror.storage.checkpoint;

import org.jspecify.annotations.NullMarked;
