/** Shared storage for data files, checkpoints and the catalog. */
@NullMarked
package io.livemirror.objectstore;

import org.jspecify.annotations.NullMarked;
