/** The entries of a source's log, and the state that follows from them. */
@NullMarked
package io.livemirror.cluster.source.entry;

import org.jspecify.annotations.NullMarked;
