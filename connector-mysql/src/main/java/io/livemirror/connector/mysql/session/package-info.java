/** Follows one database on the connector runtime. */
@NullMarked
package io.livemirror.connector.mysql.session;

import org.jspecify.annotations.NullMarked;
