package io.livemirror.protocol.ingest;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.core.Checksums;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.BatchPart;
import io.livemirror.protocol.change.ChangeBatchCodec;
import io.livemirror.protocol.ingest.IngestMessage.Description;
import io.livemirror.protocol.ingest.IngestMessage.Directory;
import io.livemirror.protocol.ingest.IngestMessage.Failure;
import io.livemirror.protocol.ingest.IngestMessage.Frame;
import io.livemirror.protocol.ingest.IngestMessage.KeepAlive;
import io.livemirror.protocol.ingest.IngestMessage.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageCodec;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Encodes ingest messages as a type id, a 4-byte length and a payload. A {@link Frame} is binary, and the others are JSON.
 *
 * <p>After a {@link Request} that accepts checksums, a node follows each header and each payload with one, and so does the
 * client once it has seen that. They include the request's checksum, so the client also notices damage to its request.
 */
public final class IngestCodec extends ByteToMessageCodec<IngestMessage> {
    // REQUEST and FAILURE keep their ids in every protocol version, so that a mismatch can be reported.
    private static final byte REQUEST = 0;
    private static final byte DESCRIPTION = 1;
    private static final byte FRAME = 2;
    private static final byte DIRECTORY = 3;
    private static final byte KEEP_ALIVE = 4;
    private static final byte FAILURE = 6;
    private static final byte CHALLENGE = 7;

    /** Marks the type of a message with checksums. */
    private static final int CHECKSUM_FLAG = 0x80;

    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final int MAX_REQUEST_BYTES = 16 << 10;
    private static final int MAX_FRAME_BYTES = BatchPart.MAX_WHOLE_BYTES + 2 * Frame.TARGET_BYTES;
    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private int maxPayloadBytes;
    private IntConsumer frameHeaderListener = _ -> {};
    private boolean hasReportedHeader;
    private boolean hasSentRequest;
    private boolean usesChecksums;
    private int requestChecksum;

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

    /** Accepts large frames, and passes the length of each frame to {@code headerListener} before it waits for the rest. */
    public void allowBatches(IntConsumer headerListener) {
        frameHeaderListener = headerListener;
        maxPayloadBytes = MAX_FRAME_BYTES;
    }

    @Override
    protected void encode(ChannelHandlerContext context, IngestMessage message, ByteBuf output) throws IOException {
        byte type = switch (message) {
            case Request _ -> REQUEST;
            case Description _ -> DESCRIPTION;
            case Frame _ -> FRAME;
            case Directory _ -> DIRECTORY;
            case KeepAlive _ -> KEEP_ALIVE;
            case Failure _ -> FAILURE;
            case IngestMessage.Challenge _ -> CHALLENGE;
        };
        int headerIndex = output.writerIndex();
        int payloadIndex = output.writeZero(HEADER_BYTES + countChecksumBytes()).writerIndex();
        if (message instanceof Frame frame) {
            writeFrame(frame, output);
        } else {
            byte[] payload = MAPPER.writeValueAsBytes(message);
            if (type == DESCRIPTION && payload.length > ChangeBatchCodec.MAX_BATCH_BYTES) {
                type = FAILURE;
                payload = MAPPER.writeValueAsBytes(Failure.fromException(new LivemirrorException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the definitions take %d bytes, and a client before release 0.4.0 accepts %d; upgrade the client"
                                .formatted(payload.length, ChangeBatchCodec.MAX_BATCH_BYTES))));
            }
            output.writeBytes(payload);
        }
        int length = output.writerIndex() - payloadIndex;
        output.setByte(headerIndex, usesChecksums ? type | CHECKSUM_FLAG : type).setInt(headerIndex + 1, length);
        if (usesChecksums) {
            output.setInt(headerIndex + HEADER_BYTES, computeChecksum(output, headerIndex, HEADER_BYTES));
            output.writeInt(computeChecksum(output, payloadIndex, length));
        } else if (type == REQUEST) {
            hasSentRequest = true;
            requestChecksum = computeChecksum(output, payloadIndex, length);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) throws IOException {
        if (input.readableBytes() < HEADER_BYTES) {
            return;
        }
        int type = input.getUnsignedByte(input.readerIndex());
        int length = input.getInt(input.readerIndex() + 1);
        usesChecksums |= hasSentRequest && (type & CHECKSUM_FLAG) != 0;
        int headerBytes = HEADER_BYTES + countChecksumBytes();
        if (input.readableBytes() < headerBytes) {
            return;
        }
        verifyChecksum(input, HEADER_BYTES);
        type = usesChecksums ? type & ~CHECKSUM_FLAG : type;
        Class<? extends IngestMessage> messageClass = switch (type) {
            case REQUEST -> Request.class;
            case DESCRIPTION -> Description.class;
            case FRAME -> Frame.class;
            case DIRECTORY -> Directory.class;
            case KEEP_ALIVE -> KeepAlive.class;
            case FAILURE -> Failure.class;
            case CHALLENGE -> IngestMessage.Challenge.class;
            default -> null;
        };
        if (messageClass == null || length < 0 || length > maxPayloadBytes) {
            input.skipBytes(input.readableBytes());
            throw new LivemirrorException(
                    SqlState.PROTOCOL_VIOLATION,
                    "not an ingest message (type=%d, length=%d): check that the port is an ingest port, and that both sides agree on TLS"
                            .formatted(type, length));
        }
        if (type == FRAME && !hasReportedHeader) {
            hasReportedHeader = true;
            frameHeaderListener.accept(length);
        }
        if (input.readableBytes() >= headerBytes + length + countChecksumBytes()) {
            verifyChecksum(input.skipBytes(headerBytes), length);
            hasReportedHeader = false;
            ByteBuf payload = input.readSlice(length);
            input.skipBytes(countChecksumBytes());
            IngestMessage message =
                    type == FRAME ? readFrame(payload) : MAPPER.readValue(ByteBufUtil.getBytes(payload), messageClass);
            if (message instanceof Request request && request.acceptsChecksums() && !usesChecksums) {
                usesChecksums = true;
                requestChecksum = computeChecksum(payload, 0, length);
            }
            messages.add(message);
        }
    }

    private int countChecksumBytes() {
        return usesChecksums ? Integer.BYTES : 0;
    }

    private int computeChecksum(ByteBuf buffer, int index, int length) {
        return Checksums.computeChecksum(buffer.nioBuffer(index, length)) ^ requestChecksum;
    }

    /** Checks the next {@code length} bytes. A mismatch only ends the connection, so the client sends its items again. */
    private void verifyChecksum(ByteBuf input, int length) {
        int index = input.readerIndex();
        if (usesChecksums && input.getInt(index + length) != computeChecksum(input, index, length)) {
            input.skipBytes(input.readableBytes());
            throw new CorruptedFrameException("an ingest message has a wrong checksum, so the network has damaged it");
        }
    }

    private static void writeFrame(Frame frame, ByteBuf output) {
        int itemBytes = 0;
        for (Envelope envelope : frame.envelopes()) {
            itemBytes += envelope.message() instanceof StreamMessage.Item item ? item.computeSize() : 0;
        }
        output.ensureWritable(itemBytes).writeLong(frame.clockOffsetMicros());
        for (Envelope envelope : frame.envelopes()) {
            StreamMessageCodec.writeMessage(
                    envelope.message(), output.writeInt(envelope.sourceId()).writeLong(envelope.senderId()));
        }
    }

    private static Frame readFrame(ByteBuf input) {
        Frame frame = new Frame(input.readLong(), new ArrayList<>());
        while (input.isReadable()) {
            frame.envelopes()
                    .add(new Envelope(input.readInt(), input.readLong(), StreamMessageCodec.readMessage(input)));
        }
        return frame;
    }
}
