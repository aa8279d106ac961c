/** Reads the events of a binary log. */
@NullMarked
package io.livemirror.connector.mysql.binlog;

import org.jspecify.annotations.NullMarked;
