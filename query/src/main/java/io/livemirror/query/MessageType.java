package io.livemirror.query;

import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.protocol.transport.WireConstant;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The messages of {@link Channel#QUERY}. Each starts with its type's code and the id of a fragment or a snapshot, which
 * the gateway chooses. Any of them may be lost; polls recover from that.
 */
enum MessageType implements WireConstant {
    /** To a worker: a {@link FragmentAssignment}, the length of the {@link FragmentCodec} request, and its first chunk. */
    START(1),
    /** To the gateway: the offset of the next chunk of a long request. */
    CHUNK_REQUEST(2),
    /** To a worker: an offset and the request's bytes from there. */
    CHUNK(3),
    /**
     * To the gateway: a sequence number, a state such as {@link #RUNNING_STATE}, and entries of a tag, a length and content. The tag is
     * the source id of a resumable fragment's batch, {@link #UNORDERED_BATCH_TAG} or {@link #COUNTERS_TAG}.
     */
    RESULT(4),
    /** To the gateway: a {@link FragmentFailure}. */
    FAILURE(5),
    /** To a worker: how many bytes of results it may have sent in all. */
    CREDIT(6),
    /** To a worker: a credit that must be answered. */
    POLL(7),
    CANCEL(8),

    /**
     * Like {@link #START}, with the request's {@linkplain FragmentRequest#cacheKey key} in place of its first chunk. A
     * worker that no longer has the request asks for that chunk.
     */
    START_CACHED(9),
    /** To the gateway: another role waits for the fragment's memory, and 1 if its query may start again. */
    RELEASE_REQUEST(10),
    /** To the gateway: the CPU time of a running fragment so far, in nanoseconds, and the bytes that it holds, at each tick in which that time has grown. */
    COST_REPORT(11),
    /** To a worker: for how many ticks to suspend the fragment, or 0 to resume it. Needs feature level 5. */
    SUSPEND(12),
    /** Between the nodes of the stage with this id: only the fields of an {@link ExchangeLink}. */
    EXCHANGE_STATUS(20),
    /** Those fields, the id of a stream, the number and the length of a batch, and its next bytes. */
    EXCHANGE_DATA(21),
    /** Those fields, and the id of a stream to which the sender adds no more batches. */
    EXCHANGE_END(22),
    /** From a {@link PinClient}, like the next four with a request's id and then a session's: a {@link FragmentAssignment} and the scans. */
    PIN_OPEN(30),
    /** Asks for the next page of {@link RemotePart}s. */
    PIN_LIST(31),
    /** The items of {@link ExportedPins#readItems}. */
    PIN_READ(32),
    /** The ids of the sources that the fragment has finished. It is answered at once, also without a session. */
    PIN_RENEW(33),
    PIN_CLOSE(34),
    /** From a {@link PinServer}: the reply to the request with this id. */
    PIN_REPLY(35),
    /** In its place, a {@link FragmentFailure}. */
    PIN_FAILURE(36),
    /** To the {@link PermitCoordinator}: all permits of a gateway. */
    PERMITS(40),
    /** To a gateway: the ids of its granted permits. */
    GRANTS(41),
    /** To the {@link AdmissionCoordinator}, with a sequence number as its id: all {@link CostPermit}s of a gateway. Needs feature level 5. */
    COST_PERMITS(42),
    /** To a gateway, with the last of those numbers: the ids of its granted permits. */
    COST_GRANTS(43);

    private static final List<MessageType> CONSTANTS = List.of(values());

    static final int HEADER_BYTES = 1 + Long.BYTES;
    static final int UNORDERED_BATCH_TAG = -1;
    static final int COUNTERS_TAG = -2;
    /** The CPU time of the fragment, in nanoseconds, and its scanned rows. Release 0.4.0 neither sends nor reads the latter. */
    static final int COST_TAG = -3;
    /** The tag of a long row's batch, a number for the row, the length of the batch, and its next bytes. */
    static final int ROW_SLICE_TAG = -4;

    /** Bits of the second byte of a {@link #START}. The query's owner follows the length of the request, and release 0.6.0 needs its flag. */
    static final int FRESHNESS_LIMIT_FLAG = 1;

    static final int OWNER_FLAG = 2;

    /** The other six bits, which release 0.6.0 ignores, are the bit length of the query's expected CPU time on a node, in milliseconds. */
    static final int COST_SHIFT = 2;

    static final byte RUNNING_STATE = 0;
    static final byte COMPLETE_STATE = 1;

    private final byte wireId;

    MessageType(int wireId) {
        this.wireId = (byte) wireId;
    }

    static MessageType readFrom(ByteBuffer message) {
        return WireConstant.readConstant(CONSTANTS, message);
    }

    @Override
    public byte getWireId() {
        return wireId;
    }

    /** Returns a buffer with the header written and room for {@code bodyLength} bytes. */
    ByteBuffer createMessage(long id, int bodyLength) {
        return ByteBuffer.allocate(HEADER_BYTES + bodyLength).put(wireId).putLong(id);
    }

    /** Sends a message whose body is {@code values}. */
    void sendValues(Transport transport, int nodeId, long id, long... values) {
        ByteBuffer message = createMessage(id, Long.BYTES * values.length);
        for (long value : values) {
            message.putLong(value);
        }
        transport.send(nodeId, Channel.QUERY, message.flip());
    }
}
