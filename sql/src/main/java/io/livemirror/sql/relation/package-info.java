/** The relations that queries can read, as the planner sees them. */
@NullMarked
package io.livemirror.sql.relation;

import org.jspecify.annotations.NullMarked;
