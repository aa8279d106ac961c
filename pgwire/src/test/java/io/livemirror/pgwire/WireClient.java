package io.livemirror.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.session.OutputBuffer;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** A client that sends single protocol messages, and shows each reply as its type letter and its main fields. */
final class WireClient implements AutoCloseable {
    static final int PROTOCOL_VERSION = 3 << 16;

    private static final int READ_TIMEOUT_MILLIS = 60_000;

    private final Socket socket;
    private final DataInputStream input;
    private List<String> startupReplies = List.of();
    private int processId;
    private int secretKey;

    WireClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    /** Encodes a String as a terminated string, a Character as one byte, and a Short, Integer or byte[] as it is. */
    static byte[] encodeMessage(char type, Object... fields) {
        OutputBuffer buffer = new OutputBuffer();
        if (type != 0) {
            buffer.putByte(type);
        }
        int lengthIndex = buffer.getLength();
        buffer.putInt(0);
        for (Object field : fields) {
            switch (field) {
                case String text -> buffer.putString(text);
                case Character character -> buffer.putByte(character);
                case Short number -> buffer.putShort(number);
                case Integer number -> buffer.putInt(number);
                default -> buffer.putBytes((byte[]) field);
            }
        }
        buffer.setInt(lengthIndex, buffer.getLength() - lengthIndex);
        return buffer.copyBytes();
    }

    void startSession(String roleName, String... parameters) throws IOException {
        List<Object> fields = new ArrayList<>(List.of(PROTOCOL_VERSION, "user", roleName));
        fields.addAll(List.of(parameters));
        fields.add("");
        sendMessage('\0', fields.toArray());
        startupReplies = readReplies();
    }

    List<String> getStartupReplies() {
        return startupReplies;
    }

    int getProcessId() {
        return processId;
    }

    int getSecretKey() {
        return secretKey;
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    void sendMessage(char type, Object... fields) throws IOException {
        sendBytes(encodeMessage(type, fields));
    }

    void sendParse(String name, String sql) throws IOException {
        sendMessage('P', name, sql, (short) 0);
    }

    void sendBind(String portalName, String statementName, String... values) throws IOException {
        OutputBuffer parameters = new OutputBuffer();
        for (String value : values) {
            parameters.putValue(value == null ? null : value.getBytes(UTF_8));
        }
        sendMessage(
                'B', portalName, statementName, (short) 0, (short) values.length, parameters.copyBytes(), (short) 0);
    }

    void finishOutput() throws IOException {
        socket.shutdownOutput();
    }

    List<String> synchronize() throws IOException {
        sendMessage('S');
        return readReplies();
    }

    List<String> runQuery(String sql) throws IOException {
        sendMessage('Q', sql);
        return readReplies();
    }

    /** Runs a script that must succeed, and returns its rows with the values joined by {@code |}. */
    List<String> queryRows(String sql) throws IOException {
        List<String> replies = runQuery(sql);
        assertThat(replies).as(sql).noneMatch(reply -> reply.startsWith("E"));
        return replies.stream()
                .filter(reply -> reply.startsWith("D"))
                .map(reply -> reply.substring(2))
                .toList();
    }

    /** Runs a script that must fail, and returns the SQLSTATE and the message. */
    String queryError(String sql) throws IOException {
        List<String> errors =
                runQuery(sql).stream().filter(reply -> reply.startsWith("E")).toList();
        assertThat(errors).as(sql).hasSize(1);
        return errors.getFirst().substring(2);
    }

    /** Reads through ReadyForQuery, or to the end of the connection. */
    List<String> readReplies() throws IOException {
        List<String> replies = new ArrayList<>();
        for (String reply = readReply(); reply != null; reply = readReply()) {
            replies.add(reply);
            if (reply.startsWith("Z")) {
                break;
            }
        }
        return replies;
    }

    /** Reads an authentication request, and returns the text after its code. */
    String readAuthenticationData() throws IOException {
        assertThat(input.read()).isEqualTo('R');
        byte[] payload = input.readNBytes(input.readInt() - Integer.BYTES);
        return new String(payload, Integer.BYTES, payload.length - Integer.BYTES, UTF_8);
    }

    /** Returns null at the end of the connection. */
    String readReply() throws IOException {
        int type = input.read();
        if (type < 0) {
            return null;
        }
        ByteBuffer payload = ByteBuffer.wrap(input.readNBytes(input.readInt() - Integer.BYTES));
        String fields = switch (type) {
            case 'E', 'N' -> formatReport(payload);
            case 'S' -> readString(payload) + "=" + readString(payload);
            case 'C' -> readString(payload);
            case 'Z', 'd' -> UTF_8.decode(payload).toString();
            case 'R', 'v' -> Integer.toString(payload.getInt());
            case 'T', 'D', 't' -> formatList(type, payload);
            case 'K' -> {
                processId = payload.getInt();
                secretKey = payload.getInt();
                yield "";
            }
            default -> "";
        };
        return (char) type + (fields.isEmpty() && type != 'D' ? "" : " " + fields);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private static String formatReport(ByteBuffer payload) {
        Map<Character, String> fields = new HashMap<>();
        for (byte code = payload.get(); code != 0; code = payload.get()) {
            fields.put((char) code, readString(payload));
        }
        return fields.get('C') + " " + (fields.get('S').equals("FATAL") ? "FATAL " : "") + fields.get('M');
    }

    private static String formatList(int type, ByteBuffer payload) {
        StringJoiner items = new StringJoiner("|");
        for (int count = Short.toUnsignedInt(payload.getShort()); count > 0; count--) {
            if (type == 'T') {
                items.add(readString(payload) + ":" + payload.getInt(payload.position() + 6));
                payload.position(payload.position() + 18);
            } else if (type == 't') {
                items.add(Integer.toString(payload.getInt()));
            } else {
                int length = payload.getInt();
                items.add(
                        length < 0
                                ? "null"
                                : UTF_8.decode(payload.slice(payload.position(), length))
                                        .toString());
                payload.position(payload.position() + Math.max(length, 0));
            }
        }
        return items.toString();
    }

    private static String readString(ByteBuffer payload) {
        int start = payload.position();
        int length = 0;
        while (payload.get() != 0) {
            length++;
        }
        return UTF_8.decode(payload.slice(start, length)).toString();
    }
}
