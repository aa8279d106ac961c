/** The messages between an ingest client and a node. */
@NullMarked
package io.livemirror.protocol.ingest;

import org.jspecify.annotations.NullMarked;
