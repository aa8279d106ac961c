package io.livemirror.protocol.ingest;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.BatchPart;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.ingest.IngestMessage.Changes;
import io.livemirror.protocol.ingest.IngestMessage.Description;
import io.livemirror.protocol.ingest.IngestMessage.Failure;
import io.livemirror.protocol.ingest.IngestMessage.KeepAlive;
import io.livemirror.protocol.ingest.IngestMessage.Progress;
import io.livemirror.protocol.ingest.IngestMessage.Redirect;
import io.livemirror.protocol.ingest.IngestMessage.Request;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageCodec;
import java.io.IOException;
import java.util.List;

/**
 * Frames ingest messages as a type byte, a 4-byte length and a payload. {@link Changes} and {@link Progress} are binary,
 * and the other messages are JSON.
 */
public final class IngestCodec extends ByteToMessageCodec<IngestMessage> {
    /** The index of a class is its type byte. */
    private static final List<Class<? extends IngestMessage>> TYPES = List.of(
            Request.class,
            Description.class,
            Changes.class,
            Progress.class,
            KeepAlive.class,
            Redirect.class,
            Failure.class,
            IngestMessage.Accepted.class,
            IngestMessage.Challenge.class);

    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final int MAX_REQUEST_BYTES = 16 << 10;
    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private int maxPayloadBytes;

    private IngestCodec(int maxPayloadBytes) {
        this.maxPayloadBytes = maxPayloadBytes;
    }

    public static IngestCodec createForClient() {
        return new IngestCodec(ChangeBatchCodec.MAX_BATCH_BYTES);
    }

    /** Creates a codec that accepts only small messages until {@link #allowBatches}. */
    public static IngestCodec createForServer() {
        return new IngestCodec(MAX_REQUEST_BYTES);
    }

    public void allowBatches() {
        maxPayloadBytes = BatchPart.MAX_WHOLE_BYTES;
    }

    @Override
    protected void encode(ChannelHandlerContext context, IngestMessage message, ByteBuf output) throws IOException {
        output.writeByte(TYPES.indexOf(message.getClass()));
        if (message instanceof Progress(long savedSequence, long watermarkMicros, long savedBatchCount)) {
            output.writeInt(3 * Long.BYTES)
                    .writeLong(savedSequence)
                    .writeLong(watermarkMicros)
                    .writeLong(savedBatchCount);
        } else {
            byte[] payload =
                    message instanceof Changes(byte[] encodedBatch) ? encodedBatch : MAPPER.writeValueAsBytes(message);
            output.writeInt(payload.length).writeBytes(payload);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) throws IOException {
        if (input.readableBytes() < HEADER_BYTES) {
            return;
        }
        int typeIndex = input.getUnsignedByte(input.readerIndex());
        int length = input.getInt(input.readerIndex() + 1);
        if (typeIndex >= TYPES.size() || length < 0 || length > maxPayloadBytes) {
            input.skipBytes(input.readableBytes());
            throw new LivemirrorException(
                    SqlState.PROTOCOL_VIOLATION,
                    "not an ingest message (type=%d, length=%d): check that the port is an ingest port, and that both sides agree on TLS"
                            .formatted(typeIndex, length));
        }
        if (input.readableBytes() < HEADER_BYTES + length) {
            return;
        }
        ByteBuf payload = input.skipBytes(HEADER_BYTES).readSlice(length);
        Class<? extends IngestMessage> type = TYPES.get(typeIndex);
        if (type == Progress.class) {
            messages.add(new Progress(payload.readLong(), payload.readLong(), payload.readLong()));
            return;
        }
        byte[] bytes = new byte[length];
        payload.readBytes(bytes);
        messages.add(type == Changes.class ? new Changes(bytes) : MAPPER.readValue(bytes, type));
    }
}
