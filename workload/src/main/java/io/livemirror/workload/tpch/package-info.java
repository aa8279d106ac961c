/** The TPC-H tables and queries. */
@NullMarked
package io.livemirror.workload.tpch;

import org.jspecify.annotations.NullMarked;
