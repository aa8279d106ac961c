/** Timestamp-ordered history: deletion chains and insertion timelines. */
@NullMarked
package io.livemirror.storage.history;

import org.jspecify.annotations.NullMarked;
