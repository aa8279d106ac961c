package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;

/** Receives a source's saved position when a writer opens and whenever it advances. It runs on a network thread. */
@FunctionalInterface
public interface ProgressListener {
    /** Reports values that survive any crash. {@code watermarkMicros} is {@link Long#MIN_VALUE} before the first. */
    void onProgress(long savedSequence, long watermarkMicros);

    /** Reports that the writer has ended, with the error that its next call throws. */
    default void onEnded(LivemirrorException cause) {}
}
