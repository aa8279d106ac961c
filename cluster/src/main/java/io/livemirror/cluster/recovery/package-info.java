/** Restarts sources that have lost their quorum, their logs or their checkpoint. */
@NullMarked
package io.livemirror.cluster.recovery;

import org.jspecify.annotations.NullMarked;
