/** Sort, top-N, and the operators on sorted rows. */
@NullMarked
package io.livemirror.execution.operator.sort;

import org.jspecify.annotations.NullMarked;
