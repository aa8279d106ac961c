/** The names and envelopes of stored objects, and how they are written and mapped. */
@NullMarked
package io.livemirror.storage.object;

import org.jspecify.annotations.NullMarked;
