/** Sessions: statements, portals and transactions, independent of the wire format. */
@NullMarked
package io.livemirror.session;

import org.jspecify.annotations.NullMarked;
