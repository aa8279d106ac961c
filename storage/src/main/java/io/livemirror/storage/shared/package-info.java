/** Data files that a node reads without holding their replica. */
@NullMarked
package io.livemirror.storage.shared;

import org.jspecify.annotations.NullMarked;
