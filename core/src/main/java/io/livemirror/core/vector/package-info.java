/** Decoded column vectors, the unit of exchange between modules. */
@NullMarked
package io.livemirror.core.vector;

import org.jspecify.annotations.NullMarked;
