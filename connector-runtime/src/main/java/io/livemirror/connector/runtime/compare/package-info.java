/** Serves {@code livemirror source compare}. */
@NullMarked
package io.livemirror.connector.runtime.compare;

import org.jspecify.annotations.NullMarked;
