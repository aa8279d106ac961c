package io.livemirror.cluster.source.entry;

import io.livemirror.cluster.source.SenderPosition;
import java.nio.ByteBuffer;

/**
 * How far a source's log has come.
 *
 * @param sequence of the last complete transaction
 * @param commitMicros the raised timestamp of that transaction
 * @param changeCount the number of changes that have been logged
 * @param contact the last time that a leader received a complete transaction or a heartbeat
 */
public record SourceProgress(
        long sequence,
        long commitMicros,
        long watermarkMicros,
        long changeCount,
        Contact contact,
        SenderPosition position) {
    public static final SourceProgress INITIAL = new SourceProgress(
            0, Long.MIN_VALUE, Long.MIN_VALUE, 0, new Contact(0, 0, Long.MIN_VALUE), SenderPosition.NONE);
    public static final int ENCODED_BYTES = 8 * Long.BYTES + Integer.BYTES;

    /** Where the encoded {@code contact} starts and ends. */
    static final int CONTACT_START_OFFSET = 4 * Long.BYTES;

    static final int CONTACT_END_OFFSET = CONTACT_START_OFFSET + Integer.BYTES + 2 * Long.BYTES;

    /**
     * A moment on the {@link SteadyClock} of {@code nodeId}, which is 0 before the first contact.
     *
     * @param sourceClockMicros the source's clock at that moment, had it never moved backward since the horizon
     */
    public record Contact(int nodeId, long steadyMicros, long sourceClockMicros) {}

    /** Returns the lowest timestamp that the next transaction can have. */
    public long computeTimestampFloor() {
        return Math.max(commitMicros, watermarkMicros + 1);
    }

    public void encode(ByteBuffer target) {
        target.putLong(sequence).putLong(commitMicros).putLong(watermarkMicros).putLong(changeCount);
        target.putInt(contact.nodeId()).putLong(contact.steadyMicros()).putLong(contact.sourceClockMicros());
        target.putLong(position.offset()).putLong(position.stateId());
    }

    public static SourceProgress decode(ByteBuffer source) {
        return new SourceProgress(
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                new Contact(source.getInt(), source.getLong(), source.getLong()),
                new SenderPosition(source.getLong(), source.getLong()));
    }
}
