/** Message framing and encoding of the PostgreSQL wire protocol, version 3. */
@NullMarked
package io.livemirror.pgwire.protocol;

import org.jspecify.annotations.NullMarked;
