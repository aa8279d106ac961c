/** Push-based operators, and the executor that connects them into parallel pipelines. */
@NullMarked
package io.livemirror.execution.operator;

import org.jspecify.annotations.NullMarked;
