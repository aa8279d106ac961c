/** The benchmark whose sources are PostgreSQL servers. */
@NullMarked
package io.livemirror.workload.shards;

import org.jspecify.annotations.NullMarked;
