/** The interfaces of push-based operators, and the small operators. */
@NullMarked
package io.livemirror.execution.operator;

import org.jspecify.annotations.NullMarked;
