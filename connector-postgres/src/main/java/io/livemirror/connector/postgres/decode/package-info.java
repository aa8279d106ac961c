/** Decoding of pgoutput messages and COPY rows. */
@NullMarked
package io.livemirror.connector.postgres.decode;

import org.jspecify.annotations.NullMarked;
