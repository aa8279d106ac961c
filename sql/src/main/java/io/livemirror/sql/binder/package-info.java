/** Resolves the names and types of a syntax tree and builds its logical plan. */
@NullMarked
package io.livemirror.sql.binder;

import org.jspecify.annotations.NullMarked;
