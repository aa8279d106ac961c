/** Row groups: their columns, row ids and visibility. */
@NullMarked
package io.livemirror.storage.rowgroup;

import org.jspecify.annotations.NullMarked;
