/** Threads that drive single-threaded state machines. */
@NullMarked
package io.livemirror.log.loop;

import org.jspecify.annotations.NullMarked;
