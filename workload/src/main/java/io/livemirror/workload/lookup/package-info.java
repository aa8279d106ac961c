/** The benchmark of selective reads, on Livemirror and on PostgreSQL. */
@NullMarked
package io.livemirror.workload.lookup;

import org.jspecify.annotations.NullMarked;
