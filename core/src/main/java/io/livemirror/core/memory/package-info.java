/** The division of a node's heap. */
@NullMarked
package io.livemirror.core.memory;

import org.jspecify.annotations.NullMarked;
