/** Priority scheduling of query threads. */
@NullMarked
package io.livemirror.execution.scheduler;

import org.jspecify.annotations.NullMarked;
