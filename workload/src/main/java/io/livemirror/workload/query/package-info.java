/** The benchmark's SQL queries, each with its invariant and a row-at-a-time reference implementation. */
@NullMarked
package io.livemirror.workload.query;

import org.jspecify.annotations.NullMarked;
