/** Hints to the scheduler of the operating system. */
@NullMarked
package io.livemirror.core.thread;

import org.jspecify.annotations.NullMarked;
