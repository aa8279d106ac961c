/** Columns in encoded blocks, shared by write buffers and data files, and the kernels that scan them in place. */
@NullMarked
package io.livemirror.core.encoding;

import org.jspecify.annotations.NullMarked;
