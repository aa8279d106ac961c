/** Moves rows between the nodes that run one fragment, so that equal keys are on one node. */
@NullMarked
package io.livemirror.execution.exchange;

import org.jspecify.annotations.NullMarked;
