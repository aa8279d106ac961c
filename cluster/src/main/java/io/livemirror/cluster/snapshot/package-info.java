/** Named snapshots: held checkpoints of all sources, with the definitions that describe them. */
@NullMarked
package io.livemirror.cluster.snapshot;

import org.jspecify.annotations.NullMarked;
