/** Writes query results to Parquet and CSV files. */
@NullMarked
package io.livemirror.server.export;

import org.jspecify.annotations.NullMarked;
