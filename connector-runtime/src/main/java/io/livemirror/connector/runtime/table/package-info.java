/** A database's tables, as its connector describes them. */
@NullMarked
package io.livemirror.connector.runtime.table;

import org.jspecify.annotations.NullMarked;
