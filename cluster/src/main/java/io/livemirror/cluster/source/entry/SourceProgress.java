package io.livemirror.cluster.source.entry;

import java.nio.ByteBuffer;

/**
 * How far a source's log has come.
 *
 * @param sequence of the last complete transaction
 * @param commitMicros the raised timestamp of that transaction
 * @param receiptNodeId the leader that last received data from the source, or 0
 * @param receiptMicros when it did, on its {@link SteadyClock}
 */
public record SourceProgress(
        long sequence, long commitMicros, long watermarkMicros, int receiptNodeId, long receiptMicros) {
    public static final SourceProgress INITIAL = new SourceProgress(0, Long.MIN_VALUE, Long.MIN_VALUE, 0, 0);
    public static final int ENCODED_BYTES = 4 * Long.BYTES + Integer.BYTES;

    /** Returns the lowest timestamp that the next transaction can have. */
    public long computeTimestampFloor() {
        return Math.max(commitMicros, watermarkMicros + 1);
    }

    public void encode(ByteBuffer target) {
        target.putLong(sequence).putLong(commitMicros).putLong(watermarkMicros);
        target.putInt(receiptNodeId).putLong(receiptMicros);
    }

    public static SourceProgress decode(ByteBuffer source) {
        return new SourceProgress(
                source.getLong(), source.getLong(), source.getLong(), source.getInt(), source.getLong());
    }
}
