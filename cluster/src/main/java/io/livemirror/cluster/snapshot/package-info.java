/** The choice of a query's snapshot, and named snapshots: held checkpoints of all sources with their definitions. */
@NullMarked
package io.livemirror.cluster.snapshot;

import org.jspecify.annotations.NullMarked;
