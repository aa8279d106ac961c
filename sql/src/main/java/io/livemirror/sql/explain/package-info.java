/** The text of EXPLAIN. */
@NullMarked
package io.livemirror.sql.explain;

import org.jspecify.annotations.NullMarked;
