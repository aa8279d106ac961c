package io.livemirror.storage;

import java.io.IOException;

/** Receives a {@link SourceStore}'s events. Each is delivered inside {@code doWork} unless stated otherwise. */
public interface StoreListener {
    /** The listener of a store that is only read. */
    StoreListener NONE = new StoreListener() {
        @Override
        public void onWorkAvailable() {}

        @Override
        public void onFilesUploaded(long uploadTerm, byte[] announcement) {}

        @Override
        public void onCheckpointWritten(long uploadTerm, String checkpointName) {}

        @Override
        public void onCheckpointFailed(long uploadTerm, IOException cause) {}
    };

    /** Asks for a call of {@link SourceStore#doWork}. Called on any thread; must not block. */
    void onWorkAvailable();

    /**
     * Asks that {@code announcement}, a few hundred bytes, be logged and passed to {@link SourceStore#applyAnnouncement}
     * on each serving replica. Delivery is best effort: a lost announcement only delays adoption until a checkpoint.
     * It also means that the files differ from those of the last checkpoint.
     */
    void onFilesUploaded(long uploadTerm, byte[] announcement);

    /** Returns whether the source's loads replay changes that their copied rows already have. Called once, before the restore. */
    default boolean repeatsChangesInLoads() {
        return false;
    }

    /** Returns whether an anomaly outside a load makes its table miss data. */
    default boolean failsOnAnomalies() {
        return false;
    }

    /** Returns what a log needs to continue from a checkpoint that is being cut, or nothing. Called at the cut. */
    default byte[] describeLogPosition() {
        return new byte[0];
    }

    /** Reports a durable checkpoint. It may be logged only while {@code uploadTerm} is the latest term in the log. */
    void onCheckpointWritten(long uploadTerm, String checkpointName);

    void onCheckpointFailed(long uploadTerm, IOException cause);

    /** Reports, on the uploader, what a committed checkpoint has replaced. Those may be deleted once nothing references them. */
    default void onGarbageFound(GarbageObjects garbage) {}
}
