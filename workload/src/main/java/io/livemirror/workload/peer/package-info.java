/** DuckDB and PostgreSQL as mirrors of the same workload, for comparison. */
@NullMarked
package io.livemirror.workload.peer;

import org.jspecify.annotations.NullMarked;
