/** Reads from disk, in parallel and off the replay thread, what replay is about to need. */
@NullMarked
package io.livemirror.storage.prefetch;

import org.jspecify.annotations.NullMarked;
