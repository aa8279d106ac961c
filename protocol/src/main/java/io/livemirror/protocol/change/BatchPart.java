package io.livemirror.protocol.change;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The prefix of one part of a large batch. Parts are sent and logged like batches, so no buffer, message or disk write
 * has the size of a large row. The last part has no data, and its {@code offset} is {@code batchBytes}.
 *
 * @param decodedBytes see {@link ChangeBatchCodec#readDecodedBytes}
 */
public record BatchPart(int batchBytes, int decodedBytes, int offset) {
    /** The largest batch that is not split. Only batches of several transactions with very many columns come near it. */
    public static final int MAX_WHOLE_BYTES = 4 << 20;

    private static final int SPLIT_BYTES = 5 << 18;
    private static final int DATA_BYTES = 256 << 10;
    private static final int PREFIX_BYTES = 1 + 3 * Integer.BYTES;

    /** A batch starts with its format version, which is never this. */
    private static final byte MARKER = 0;

    /** Returns the parts of {@code encodedBatch}, or only the batch if it is small. */
    public static List<byte[]> splitBatch(BatchHeader header, byte[] encodedBatch) {
        boolean isWhole = encodedBatch.length <= SPLIT_BYTES || header.getTransactionCount() != 1;
        return isWhole ? List.of(encodedBatch) : createParts(encodedBatch, DATA_BYTES);
    }

    /** Splits a batch of one transaction into parts of {@code dataBytes}. */
    public static List<byte[]> createParts(byte[] encodedBatch, int dataBytes) {
        int decodedBytes = ChangeBatchCodec.readDecodedBytes(encodedBatch);
        List<byte[]> parts = new ArrayList<>();
        for (int offset = 0, length = dataBytes; length > 0; offset += length) {
            length = Math.min(dataBytes, encodedBatch.length - offset);
            parts.add(ByteBuffer.allocate(PREFIX_BYTES + length)
                    .put(MARKER)
                    .putInt(encodedBatch.length)
                    .putInt(decodedBytes)
                    .putInt(offset)
                    .put(encodedBatch, offset, length)
                    .array());
        }
        return parts;
    }

    /** Returns the prefix of {@code encoded}, or null if that is no valid part. */
    public static @Nullable BatchPart findPart(byte[] encoded) {
        if (encoded.length < PREFIX_BYTES || encoded[0] != MARKER) {
            return null;
        }
        ByteBuffer source = ByteBuffer.wrap(encoded).position(1);
        BatchPart part = new BatchPart(source.getInt(), source.getInt(), source.getInt());
        boolean isValid = Math.min(part.offset, part.decodedBytes) >= 0
                && Math.max(part.batchBytes, part.decodedBytes) <= ChangeBatchCodec.MAX_BATCH_BYTES
                && (long) part.offset + source.remaining() <= part.batchBytes;
        return isValid ? part : null;
    }

    public boolean isLast() {
        return offset == batchBytes;
    }

    /** Returns the bytes of the batch that {@code encodedPart} holds. */
    public static ByteBuffer getData(byte[] encodedPart) {
        return ByteBuffer.wrap(encodedPart).position(PREFIX_BYTES);
    }
}
