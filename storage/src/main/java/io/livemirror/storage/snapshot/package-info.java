/** Published versions of a source, the pins on them, and what those pins retain. */
@NullMarked
package io.livemirror.storage.snapshot;

import org.jspecify.annotations.NullMarked;
