/** The entry points that turn a parsed query into a physical plan. */
@NullMarked
package io.livemirror.sql.planner;

import org.jspecify.annotations.NullMarked;
