package io.livemirror.cluster.source.entry;

import io.livemirror.log.wal.Fields;
import java.nio.ByteBuffer;

/**
 * The latest epoch of a log.
 *
 * @param itemCount how many of the sender's items the log has
 * @param controlCount how many of them are control entries
 * @param batchCount how many batches of the sender's stream the log has, or -1 if the stream cannot be resumed
 */
public record Epoch(
        SourceEntry.Open open,
        boolean closed,
        long itemCount,
        long controlCount,
        long batchCount,
        Fragments fragments) {
    public static final Epoch NONE =
            new Epoch(new SourceEntry.Open(0, 0, 0, 0, 0, 0, 0, false), true, 0, 0, -1, Fragments.NONE);
    static final int OPEN_BYTES = 7 * Long.BYTES;
    static final int MAX_ENCODED_BYTES = OPEN_BYTES + 1 + 3 * Long.BYTES + Fragments.MAX_ENCODED_BYTES;

    /** Returns whether a member in {@code term} may append the sender's next item. */
    public boolean isOpenIn(long term) {
        return !closed && open.term() == term;
    }

    Epoch apply(SourceEntry entry) {
        return switch (entry) {
            case SourceEntry.Open next ->
                new Epoch(next, false, 0, 0, next.streamId() == next.epochId() ? 0 : batchCount, fragments);
            case SourceEntry.Changes changes -> addBatches(changes.endsBatch() ? 1 : 0, changes.fragments());
            case SourceEntry.Part _, SourceEntry.Skip _ -> addBatches(1, fragments);
            case SourceEntry.Close _ -> new Epoch(open, true, itemCount, controlCount, batchCount, fragments);
            case SourceEntry.Abandon _ -> new Epoch(open, closed, itemCount, controlCount, -1, Fragments.NONE);
            default -> {
                int count = closed ? 0 : 1;
                yield new Epoch(
                        open,
                        closed,
                        itemCount + count,
                        controlCount + count,
                        batchCount,
                        entry.abandonsTransaction() ? Fragments.NONE : fragments);
            }
        };
    }

    void encode(ByteBuffer target) {
        Fields.putBoolean(encodeOpen(open, target), closed);
        fragments.encode(target.putLong(itemCount).putLong(controlCount).putLong(batchCount));
    }

    static Epoch decode(ByteBuffer source, boolean isFileLoad) {
        return new Epoch(
                decodeOpen(source, isFileLoad),
                Fields.getBoolean(source),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                Fragments.decode(source));
    }

    static ByteBuffer encodeOpen(SourceEntry.Open open, ByteBuffer target) {
        target.putLong(open.epochId())
                .putLong(open.term())
                .putLong(open.senderId())
                .putLong(open.generation());
        return target.putLong(open.attemptNumber()).putLong(open.streamId()).putLong(open.secret());
    }

    static SourceEntry.Open decodeOpen(ByteBuffer source, boolean isFileLoad) {
        return new SourceEntry.Open(
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                source.getLong(),
                isFileLoad);
    }

    private Epoch addBatches(int count, Fragments newFragments) {
        return new Epoch(open, closed, itemCount + count, controlCount, batchCount + count, newFragments);
    }
}
