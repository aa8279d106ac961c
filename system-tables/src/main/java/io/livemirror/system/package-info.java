/** The system tables, and the exchange of status reports between nodes that fills them. */
@NullMarked
package io.livemirror.system;

import org.jspecify.annotations.NullMarked;
