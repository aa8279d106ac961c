package io.livemirror.cluster.source;

/** One sender's connection to one source. One thread at a time calls it; no call waits for the disk or network. */
public interface IngestStream {
    /**
     * Validates an encoded change batch on the calling thread and queues it for the log. It takes ownership of {@code
     * encodedBatch}. Batches that follow the end of the stream are ignored.
     *
     * <p>Backpressure is the delay of {@link IngestListener#onSaved}: a sender bounds its unsaved bytes. A stream with
     * more than 64 MiB queued is rejected.
     */
    default void appendBatch(byte[] encodedBatch) {
        appendBatch(encodedBatch, SenderPosition.NONE);
    }

    /** Also saves {@code position}, which follows the batch's last complete transaction or its heartbeat. */
    default void appendBatch(byte[] encodedBatch, SenderPosition position) {
        appendBatch(encodedBatch, position, 0);
    }

    /** Also counts {@code ageMicros}, the time since the source took the batch's last timestamp, in the lag. */
    void appendBatch(byte[] encodedBatch, SenderPosition position, long ageMicros);

    /** Ends the stream. Queued complete transactions may still be saved. */
    void close();
}
