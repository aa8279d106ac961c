/** Loads a table of a pushed source from CSV and Parquet files. */
@NullMarked
package io.livemirror.server.load;

import org.jspecify.annotations.NullMarked;
