/** Every call into the C library. */
@NullMarked
package io.livemirror.core.libc;

import org.jspecify.annotations.NullMarked;
