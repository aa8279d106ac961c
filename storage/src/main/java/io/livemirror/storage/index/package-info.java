/** The primary index: a hash table of recent keys over immutable sorted runs. */
@NullMarked
package io.livemirror.storage.index;

import org.jspecify.annotations.NullMarked;
