/** Connections to a MySQL server, and the checks of its configuration. */
@NullMarked
package io.livemirror.connector.mysql.client;

import org.jspecify.annotations.NullMarked;
