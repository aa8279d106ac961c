/** Benchmarks that run a suite of queries on a cluster and on DuckDB, and the web analytics suites. */
@NullMarked
package io.livemirror.workload.suite;

import org.jspecify.annotations.NullMarked;
