package io.livemirror.protocol.ingest;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sequences that file loads have taken in a source's log. They are in no sender's change log, so a sender's transaction with
 * one of them is a different transaction, not a redelivery.
 *
 * @param ranges disjoint, in ascending order
 */
public record LoadedSequences(List<Range> ranges) {
    public static final LoadedSequences NONE = new LoadedSequences(List.of());

    /** Above this count the two oldest ranges are merged, which also refuses the redelivery of the sequences between them. */
    static final int MAX_RANGE_COUNT = 1024;

    /** Both bounds are inclusive. */
    public record Range(long firstSequence, long lastSequence) {}

    /** Returns a copy with the sequences from {@code firstSequence} to {@code lastSequence}, which follow all others. */
    public LoadedSequences appendRange(long firstSequence, long lastSequence) {
        List<Range> extended = new ArrayList<>(ranges);
        boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().lastSequence + 1 == firstSequence;
        extended.add(new Range(isAdjacent ? extended.removeLast().firstSequence : firstSequence, lastSequence));
        if (extended.size() > MAX_RANGE_COUNT) {
            Range oldest = extended.removeFirst();
            extended.set(0, new Range(oldest.firstSequence, extended.getFirst().lastSequence));
        }
        return new LoadedSequences(List.copyOf(extended));
    }

    /** Returns the error for a sender's transactions from {@code firstSequence} to {@code lastSequence}, or null if no load has one. */
    public @Nullable LivemirrorException findConflict(long firstSequence, long lastSequence) {
        if (ranges.isEmpty() || firstSequence > Math.min(lastSequence, ranges.getLast().lastSequence)) {
            return null;
        }
        for (Range range : ranges) {
            if (range.firstSequence <= lastSequence && firstSequence <= range.lastSequence) {
                return new LivemirrorException(
                        SqlState.DATA_EXCEPTION,
                        ("sequence %d was taken by \"source load\", which used sequences %d to %d, so this transaction is"
                                        + " not saved; send it with the sequence after the source's saved_sequence")
                                .formatted(
                                        Math.max(firstSequence, range.firstSequence),
                                        range.firstSequence,
                                        range.lastSequence));
            }
        }
        return null;
    }

    public int countEncodedBytes() {
        return Integer.BYTES + ranges.size() * 2 * Long.BYTES;
    }

    public ByteBuffer encode(ByteBuffer target) {
        target.putInt(ranges.size());
        ranges.forEach(range -> target.putLong(range.firstSequence).putLong(range.lastSequence));
        return target;
    }

    public static LoadedSequences decode(ByteBuffer source) {
        return new LoadedSequences(Stream.generate(() -> new Range(source.getLong(), source.getLong()))
                .limit(source.getInt())
                .toList());
    }
}
