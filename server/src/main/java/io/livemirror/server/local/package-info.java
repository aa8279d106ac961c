/** A cluster of node processes on one machine. */
@NullMarked
package io.livemirror.server.local;

import org.jspecify.annotations.NullMarked;
