/** Table definitions, which are read from the server or derived from the DDL in its binary log. */
@NullMarked
package io.livemirror.connector.mysql.schema;

import org.jspecify.annotations.NullMarked;
