/** Typed scalar expressions, their resolution by PostgreSQL's rules, and their vectorized evaluation. */
@NullMarked
package io.livemirror.execution.expression;

import org.jspecify.annotations.NullMarked;
