/** The SQL/JSON path language. */
@NullMarked
package io.livemirror.execution.function.jsonpath;

import org.jspecify.annotations.NullMarked;
