package io.livemirror.core.batch;

import io.livemirror.core.Checksums;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NamedType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.BatchCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The messages of {@code COPY ... TO STDOUT (FORMAT batches)}: a header with the version and the column types, then one
 * {@link BatchCodec} batch per message, behind its CRC-32C. Raise the version when the codec or the representation of a
 * type changes.
 */
public final class BatchStream {
    private static final int VERSION = 2;

    private BatchStream() {}

    public static byte[] encodeHeader(List<DataType> types) {
        byte[] message = new byte[Integer.BYTES * (1 + 2 * types.size())];
        ByteBuffer buffer = wrapMessage(message).putInt(VERSION);
        types.stream()
                .map(BatchStream::toBuiltInType)
                .forEach(type -> buffer.putInt(type.getOid()).putInt(type.getTypeModifier()));
        return message;
    }

    private static DataType toBuiltInType(DataType type) {
        return !(type.details() instanceof NamedType)
                ? type
                : type.kind() == TypeKind.ARRAY ? DataType.ofArray(DataType.TEXT) : DataType.TEXT;
    }

    public static List<DataType> decodeHeader(byte[] message) {
        ByteBuffer buffer = wrapMessage(message);
        int version = buffer.getInt();
        if (version != VERSION) {
            throw LivemirrorException.createUnsupported(
                    "version %d of the batches format (expected %d)".formatted(version, VERSION));
        }
        List<DataType> types = new ArrayList<>();
        while (buffer.hasRemaining()) {
            types.add(Objects.requireNonNull(DataType.findByOid(buffer.getInt(), buffer.getInt()), "type"));
        }
        return types;
    }

    public static byte[] encodeBatch(Batch batch) {
        byte[] message = BatchCodec.encodeBatch(batch, Integer.BYTES);
        wrapMessage(message).putInt(computeChecksum(message));
        return message;
    }

    public static Batch decodeBatch(byte[] message) {
        ByteBuffer buffer = wrapMessage(message);
        if (buffer.getInt() != computeChecksum(message)) {
            throw new LivemirrorException(
                    SqlState.DATA_CORRUPTED, "a batch of %d bytes has a wrong checksum".formatted(message.length));
        }
        return BatchCodec.decodeBatch(buffer);
    }

    private static ByteBuffer wrapMessage(byte[] message) {
        return ByteBuffer.wrap(message).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static int computeChecksum(byte[] message) {
        return Checksums.computeChecksum(message, Integer.BYTES, message.length - Integer.BYTES);
    }
}
