/** Assembles and runs one node. */
@NullMarked
package io.livemirror.server.node;

import org.jspecify.annotations.NullMarked;
