/** Logical plans, in which a column keeps one id from its definition to every use. */
@NullMarked
package io.livemirror.sql.logical;

import org.jspecify.annotations.NullMarked;
