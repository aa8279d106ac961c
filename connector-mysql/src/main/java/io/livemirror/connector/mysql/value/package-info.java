/** Converts MySQL's values to those of the mirrored columns. */
@NullMarked
package io.livemirror.connector.mysql.value;

import org.jspecify.annotations.NullMarked;
