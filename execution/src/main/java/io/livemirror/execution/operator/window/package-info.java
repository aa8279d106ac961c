/** Window functions. */
@NullMarked
package io.livemirror.execution.operator.window;

import org.jspecify.annotations.NullMarked;
