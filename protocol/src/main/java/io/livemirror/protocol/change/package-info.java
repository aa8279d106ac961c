/** Columnar batches of row changes, as clients send them and the log stores them. */
@NullMarked
package io.livemirror.protocol.change;

import org.jspecify.annotations.NullMarked;
