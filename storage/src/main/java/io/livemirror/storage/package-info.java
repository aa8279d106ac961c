/** The interfaces through which the log writes to storage and queries read from it. */
@NullMarked
package io.livemirror.storage;

import org.jspecify.annotations.NullMarked;
