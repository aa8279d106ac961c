/** The TPC-H tables and queries, and a benchmark that runs them on a cluster and on DuckDB. */
@NullMarked
package io.livemirror.workload.tpch;

import org.jspecify.annotations.NullMarked;
