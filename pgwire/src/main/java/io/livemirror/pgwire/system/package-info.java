/** The system tables, and the exchange of status reports between nodes that fills them. */
@NullMarked
package io.livemirror.pgwire.system;

import org.jspecify.annotations.NullMarked;
