package io.livemirror.protocol.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IngestCodecTest {
    private static final IngestMessage FRAME =
            new IngestMessage.Frame(5, List.of(new Envelope(1, 2, new StreamMessage.Status(3, 4, 5, 6, 7, 8))));

    private EmbeddedChannel client;
    private EmbeddedChannel server;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyFlippedBitIsDetected(boolean isFromClient) {
        for (int bitIndex = 0, bitCount = 1; bitIndex < bitCount; bitIndex++) {
            sendRequest(true, "shard_1");
            assertThat(decodeMessage(client, encodeMessage(server, FRAME))).isEqualTo(FRAME);
            assertThat(decodeMessage(server, encodeMessage(client, FRAME))).isEqualTo(FRAME);
            byte[] encoded = encodeMessage(isFromClient ? client : server, FRAME);
            bitCount = Byte.SIZE * encoded.length;
            encoded[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));

            assertThatThrownBy(() -> decodeMessage(isFromClient ? server : client, encoded))
                    .isInstanceOf(CorruptedFrameException.class);
        }
    }

    @Test
    void clientRefusesTheResponseToADamagedRequest() {
        sendRequest(true, "shard_3");
        byte[] response = encodeMessage(server, FRAME);

        assertThatThrownBy(() -> decodeMessage(client, response)).isInstanceOf(CorruptedFrameException.class);
    }

    @Test
    void clientOfAnEarlierReleaseGetsNoChecksums() {
        sendRequest(false, "shard_1");
        byte[] encoded = encodeMessage(server, new IngestMessage.KeepAlive(1, 0, 0));

        assertThat(new String(encoded, ISO_8859_1)).isEqualTo("\4\0\0\0\20{\"nodeMicros\":1}");
        decodeMessage(client, encoded);
        assertThat(decodeMessage(server, encodeMessage(client, FRAME))).isEqualTo(FRAME);
    }

    /** Starts a connection with a request for shard_1, which the node receives as {@code receivedName}. */
    private void sendRequest(boolean acceptsChecksums, String receivedName) {
        client = new EmbeddedChannel(IngestCodec.createForClient());
        server = new EmbeddedChannel(IngestCodec.createForServer());
        byte[] request = encodeMessage(
                client,
                new IngestMessage.Request(
                        IngestMessage.PROTOCOL_VERSION, "user", null, "shard_1", true, true, acceptsChecksums, true));
        decodeMessage(
                server,
                new String(request, ISO_8859_1).replace("shard_1", receivedName).getBytes(ISO_8859_1));
    }

    private static byte[] encodeMessage(EmbeddedChannel channel, IngestMessage message) {
        channel.writeOutbound(message);
        ByteBuf buffer = channel.readOutbound();
        byte[] encoded = ByteBufUtil.getBytes(buffer);
        buffer.release();
        return encoded;
    }

    private static IngestMessage decodeMessage(EmbeddedChannel channel, byte[] encoded) {
        channel.writeInbound(Unpooled.wrappedBuffer(encoded));
        return channel.readInbound();
    }
}
