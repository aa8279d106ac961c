/** Secondary indexes: sorted runs of (code, row id) entries, which each replica derives from its own rows. */
@NullMarked
package io.livemirror.storage.secondary;

import org.jspecify.annotations.NullMarked;
