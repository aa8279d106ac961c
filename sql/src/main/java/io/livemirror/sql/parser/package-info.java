/** The lexer and the recursive-descent parser for PostgreSQL's dialect. */
@NullMarked
package io.livemirror.sql.parser;

import org.jspecify.annotations.NullMarked;
