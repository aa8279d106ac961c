/** The ingest port. */
@NullMarked
package io.livemirror.server.ingest;

import org.jspecify.annotations.NullMarked;
