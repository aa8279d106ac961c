/** Messages between the nodes of a cluster. */
@NullMarked
package io.livemirror.protocol.transport;

import org.jspecify.annotations.NullMarked;
