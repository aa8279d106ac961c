/** Runs a plan on one node by connecting its operators into pipelines. */
@NullMarked
package io.livemirror.execution.executor;

import org.jspecify.annotations.NullMarked;
