package io.livemirror.pgwire;

import static io.livemirror.pgwire.WireClient.encodeMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.core.type.TypeKind;
import io.livemirror.pgwire.server.PgwireOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Sends random and corrupted message sequences. The server must answer with well-formed messages and no internal error,
 * close each connection after the client does, and keep no session. {@code -Dfuzz.count} and {@code -Dfuzz.seed} extend it.
 */
class WireFuzzTest extends ServerTestBase {
    private static final int CONNECTION_COUNT = Integer.getInteger("fuzz.count", 1500);
    private static final List<String> NAMES = List.of("", "", "a", "b");
    private static final List<String> STATEMENTS = List.of(
            "",
            "SELECT 1",
            "SELECT $1",
            "SELECT $1::text, 1 / 0",
            "SELECT * FROM generate_series(1, 5)",
            "BEGIN",
            "COMMIT",
            "ROLLBACK",
            "COMMIT AND CHAIN",
            "SAVEPOINT s",
            "ROLLBACK TO s",
            "RELEASE s",
            "DECLARE a CURSOR FOR VALUES (1), (2)",
            "DECLARE b BINARY CURSOR WITH HOLD FOR SELECT $1",
            "FETCH 1 FROM a",
            "MOVE b",
            "CLOSE a",
            "CLOSE ALL",
            "PREPARE a AS SELECT 1",
            "PREPARE b AS SELECT $1::int",
            "EXECUTE a",
            "EXECUTE b(1)",
            "DEALLOCATE a",
            "DISCARD ALL",
            "SHOW ALL",
            "SET LOCAL TIME ZONE 3",
            "COPY (SELECT 1) TO STDOUT (FORMAT csv, HEADER)",
            "EXPLAIN ANALYZE SELECT $1",
            "BEGIN ISOLATION LEVEL REPEATABLE READ",
            "ALTER ROLE fuzzer SET jit = off");

    private final Random random = new Random(Long.getLong("fuzz.seed", 1));

    @Test
    void sessionsSurviveRandomMessages() throws Exception {
        client.queryRows("CREATE USER fuzzer");
        List<String> replies = new ArrayList<>();
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            ByteArrayOutputStream stream = new ByteArrayOutputStream();
            stream.writeBytes(encodeMessage('\0', WireClient.PROTOCOL_VERSION, "user", "fuzzer", ""));
            for (int count = random.nextInt(40); count > 0; count--) {
                byte[] message = createMessage();
                stream.writeBytes(random.nextInt(25) == 0 ? corruptBytes(message) : message);
            }
            replies = exchangeBytes(server.getPort(), stream.toByteArray());
        }
        assertThat(replies).contains("R 0");
        waitForRows("SELECT count(*) FROM pg_stat_activity", "1");
    }

    @Test
    void binaryParametersOfEveryTypeAreValidated() throws IOException {
        for (int index = 0; index < CONNECTION_COUNT * 4; index++) {
            TypeKind kind = TypeKind.values()[random.nextInt(TypeKind.values().length)];
            int oid = random.nextInt(4) == 0 ? kind.getArrayOid() : kind.getOid();
            byte[] value = createValue();
            client.sendMessage('P', "", "SELECT $1, $1::text", (short) 1, oid);
            client.sendMessage('B', "", "", (short) 1, (short) 1, (short) 1, value.length, value, (short) 1, (short)
                    random.nextInt(2));
            client.sendMessage('E', "", 0);
            assertThat(client.synchronize())
                    .as("oid=%d value=%s", oid, Arrays.toString(value))
                    .noneMatch(reply -> reply.startsWith("E XX000"));
        }
    }

    @Test
    void corruptedLoginsAreNeverAccepted() throws Exception {
        int port = server.addListener(new PgwireOptions(TestServer.ANY_PORT, null, true));
        byte[] clientFirst = "n,,n=,r=nonce".getBytes(UTF_8);
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            ByteArrayOutputStream stream = new ByteArrayOutputStream();
            stream.writeBytes(encodeMessage(
                    '\0', WireClient.PROTOCOL_VERSION, "user", "livemirror", "options", "-c jit=off", ""));
            stream.writeBytes(encodeMessage('p', "SCRAM-SHA-256", clientFirst.length, clientFirst));
            stream.writeBytes(encodeMessage('p', ("c=biws,r=nonce,p=" + "A".repeat(43) + "=").getBytes(UTF_8)));
            assertThat(exchangeBytes(port, corruptBytes(stream.toByteArray()))).doesNotContain("R 0");
        }
    }

    @Test
    void oversizedLengthIsRefusedBeforeItsBytesArrive() throws IOException {
        client.sendBytes(
                ByteBuffer.allocate(5).put((byte) 'Q').putInt(Integer.MAX_VALUE).array());
        assertThat(client.readReplies())
                .containsExactly("E 08P01 FATAL message length=2147483647 is outside [4, 16777216]");
    }

    private List<String> exchangeBytes(int port, byte[] bytes) throws IOException {
        List<String> replies = new ArrayList<>();
        try (WireClient fuzzer = new WireClient(port)) {
            int splitIndex = random.nextInt(bytes.length + 1);
            fuzzer.sendBytes(Arrays.copyOfRange(bytes, 0, splitIndex));
            fuzzer.sendBytes(Arrays.copyOfRange(bytes, splitIndex, bytes.length));
            fuzzer.finishOutput();
            for (String reply = fuzzer.readReply(); reply != null; reply = fuzzer.readReply()) {
                replies.add(reply);
            }
        } catch (SocketException _) {
            // After a fatal error the server closes with input unread, which resets the connection.
        }
        assertThat(replies).as(new String(bytes, UTF_8)).noneMatch(reply -> reply.startsWith("E XX000"));
        return replies;
    }

    private byte[] createMessage() {
        char targetKind = random.nextBoolean() ? 'S' : 'P';
        return switch (random.nextInt(12)) {
            case 0, 1 -> encodeMessage('Q', selectItem(STATEMENTS) + ";" + selectItem(STATEMENTS));
            case 2, 3 -> encodeMessage('P', selectItem(NAMES), selectItem(STATEMENTS), (short) 0);
            case 4 -> encodeMessage('B', selectItem(NAMES), selectItem(NAMES), (short) 0, (short) 0, (short) 0);
            case 5 ->
                encodeMessage(
                        'B', selectItem(NAMES), selectItem(NAMES), (short) 0, (short) 1, 1, '7', (short) 1, (short) 1);
            case 6 -> encodeMessage('E', selectItem(NAMES), random.nextInt(3));
            case 7 -> encodeMessage(random.nextBoolean() ? 'D' : 'C', targetKind, selectItem(NAMES));
            case 8 -> encodeMessage("HFdcf".charAt(random.nextInt(5)));
            default -> encodeMessage('S');
        };
    }

    /** Favors small numbers and the lengths of fixed-width types, so that values pass the first checks. */
    private byte[] createValue() {
        byte[] value = new byte[random.nextBoolean() ? 1 << random.nextInt(6) : random.nextInt(32)];
        for (int index = 0; index < value.length; index++) {
            value[index] = (byte) (random.nextInt(3) > 0 ? random.nextInt(4) / 3 : random.nextInt());
        }
        return value;
    }

    private byte[] corruptBytes(byte[] bytes) {
        byte[] corrupted =
                Arrays.copyOf(bytes, random.nextInt(5) == 0 ? 1 + random.nextInt(bytes.length) : bytes.length);
        corrupted[random.nextInt(corrupted.length)] =
                (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(3) - 1);
        return corrupted;
    }

    private String selectItem(List<String> items) {
        return items.get(random.nextInt(items.size()));
    }
}
