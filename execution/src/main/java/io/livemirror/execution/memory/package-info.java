/** Memory limits of queries, and spilling to disk. */
@NullMarked
package io.livemirror.execution.memory;

import org.jspecify.annotations.NullMarked;
