/** The clock that state machines receive as a parameter. */
@NullMarked
package io.livemirror.core.time;

import org.jspecify.annotations.NullMarked;
