/** The signatures and implementations of SQL functions, operators and casts. */
@NullMarked
package io.livemirror.execution.function;

import org.jspecify.annotations.NullMarked;
