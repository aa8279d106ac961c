/** SQL data types and their value formats. */
@NullMarked
package io.livemirror.core.type;

import org.jspecify.annotations.NullMarked;
