/** The lifetime and integrity of the sources' objects: deletion by reference, repair and scrubbing. */
@NullMarked
package io.livemirror.cluster.source.object;

import org.jspecify.annotations.NullMarked;
