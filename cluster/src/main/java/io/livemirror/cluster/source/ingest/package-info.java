/** Turns the batches of a source's sender into log entries, on the leader. */
@NullMarked
package io.livemirror.cluster.source.ingest;

import org.jspecify.annotations.NullMarked;
