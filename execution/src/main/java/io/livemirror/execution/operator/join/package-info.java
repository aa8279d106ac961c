/** Hash and nested-loop joins. */
@NullMarked
package io.livemirror.execution.operator.join;

import org.jspecify.annotations.NullMarked;
