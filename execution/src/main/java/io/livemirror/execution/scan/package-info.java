/** The table scan: pruning, filters on encoded data, and decoding of the rows that pass. */
@NullMarked
package io.livemirror.execution.scan;

import org.jspecify.annotations.NullMarked;
