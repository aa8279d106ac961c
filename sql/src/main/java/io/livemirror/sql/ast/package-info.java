/** The syntax tree of SQL statements, before any name is resolved. */
@NullMarked
package io.livemirror.sql.ast;

import org.jspecify.annotations.NullMarked;
