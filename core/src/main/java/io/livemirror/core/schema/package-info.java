/** Definitions of mirrored tables. */
@NullMarked
package io.livemirror.core.schema;

import org.jspecify.annotations.NullMarked;
