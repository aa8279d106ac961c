/** PostgreSQL's regular expressions: the leftmost match that is longest (or shortest), found without backtracking. */
@NullMarked
package io.livemirror.execution.function.regex;

import org.jspecify.annotations.NullMarked;
