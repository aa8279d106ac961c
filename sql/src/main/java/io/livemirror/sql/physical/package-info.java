/** Converts logical plans to executable ones, whose columns are positions. */
@NullMarked
package io.livemirror.sql.physical;

import org.jspecify.annotations.NullMarked;
