/** File access that the simulator can replace. */
@NullMarked
package io.livemirror.core.io;

import org.jspecify.annotations.NullMarked;
