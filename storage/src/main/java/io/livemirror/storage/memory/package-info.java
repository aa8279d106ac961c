/** Off-heap memory and the node's storage budget. */
@NullMarked
package io.livemirror.storage.memory;

import org.jspecify.annotations.NullMarked;
