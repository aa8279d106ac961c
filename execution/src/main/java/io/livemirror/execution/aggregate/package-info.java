/** Aggregate functions, hash aggregation, and the cache of partial aggregates per row group. */
@NullMarked
package io.livemirror.execution.aggregate;

import org.jspecify.annotations.NullMarked;
