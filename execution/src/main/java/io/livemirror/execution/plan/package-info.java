/** Serializable physical query plans. */
@NullMarked
package io.livemirror.execution.plan;

import org.jspecify.annotations.NullMarked;
