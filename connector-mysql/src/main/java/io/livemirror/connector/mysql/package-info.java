/** The connector of {@code CREATE SOURCE ... FROM MYSQL}. */
@NullMarked
package io.livemirror.connector.mysql;

import org.jspecify.annotations.NullMarked;
