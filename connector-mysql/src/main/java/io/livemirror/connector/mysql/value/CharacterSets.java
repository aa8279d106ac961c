package io.livemirror.connector.mysql.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.connector.mysql.client.MysqlConnection;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Converts text to UTF-8 as the server does. Java's tables differ from the server's, so those of legacy sets are read from it. */
public final class CharacterSets {
    private static final int BYTE_VALUE_COUNT = 256;
    private static final Map<String, Charset> UNICODE_SETS = Map.of(
            "utf8mb4",
            UTF_8,
            "utf8mb3",
            UTF_8,
            "utf8",
            UTF_8,
            "binary",
            UTF_8,
            "ucs2",
            StandardCharsets.UTF_16BE,
            "utf16",
            StandardCharsets.UTF_16BE,
            "utf16le",
            StandardCharsets.UTF_16LE,
            "utf32",
            StandardCharsets.UTF_32BE);

    /** Converts one value. */
    @FunctionalInterface
    public interface Decoder {
        String decodeText(byte[] data, int start, int length) throws SQLException;
    }

    /** A character set, whose characters have at most {@code maxByteCount} bytes. */
    public record CharacterSet(String name, int maxByteCount, Decoder decoder) {
        public boolean isBinary() {
            return name.equals("binary");
        }

        public boolean needsConversion() {
            return !UTF_8.equals(UNICODE_SETS.get(name));
        }
    }

    private final MysqlConnection connection;
    private final Map<Integer, CharacterSet> setsByCollationId = new HashMap<>();

    /** This object and its decoders use {@code connection}, so one thread at a time calls them. */
    public CharacterSets(MysqlConnection connection) {
        this.connection = connection;
    }

    public CharacterSet getCharacterSet(int collationId) throws SQLException {
        CharacterSet set = setsByCollationId.get(collationId);
        if (set == null) {
            List<String> row = connection
                    .queryRows(
                            "SELECT character_set_name, maxlen FROM information_schema.collations JOIN information_schema.character_sets USING (character_set_name) WHERE id = "
                                    + collationId)
                    .getFirst();
            int maxByteCount = Integer.parseInt(row.getLast());
            set = new CharacterSet(row.getFirst(), maxByteCount, createDecoder(row.getFirst(), maxByteCount));
            setsByCollationId.put(collationId, set);
        }
        return set;
    }

    private Decoder createDecoder(String name, int maxByteCount) throws SQLException {
        Charset charset = UNICODE_SETS.get(name);
        if (charset != null) {
            // The UTF-32 decoder would remove a leading byte order mark, so it gets one of its own.
            byte[] prefix = name.equals("utf32") ? new byte[] {0, 0, (byte) 0xFE, (byte) 0xFF} : new byte[0];
            return (data, start, length) -> new String(
                    ByteBuffer.allocate(prefix.length + length)
                            .put(prefix)
                            .put(data, start, length)
                            .array(),
                    charset);
        }
        if (maxByteCount > 1) {
            Map<String, String> charactersByHex = new HashMap<>();
            return (data, start, length) -> decodeMultibyte(name, charactersByHex, data, start, start + length);
        }
        String table = convertOnServer(
                name,
                IntStream.range(0, BYTE_VALUE_COUNT).mapToObj("%02x"::formatted).collect(Collectors.joining()));
        return (data, start, length) -> {
            char[] characters = new char[length];
            for (int index = 0; index < length; index++) {
                characters[index] = table.charAt(data[start + index] & 0xFF);
            }
            return new String(characters);
        };
    }

    /** The East Asian sets extend ASCII. The server converts each other character once. */
    private String decodeMultibyte(String name, Map<String, String> charactersByHex, byte[] data, int start, int end)
            throws SQLException {
        StringBuilder text = new StringBuilder();
        for (int index = start; index < end; ) {
            if (data[index] >= 0) {
                text.append((char) data[index++]);
                continue;
            }
            int nextIndex = Math.min(
                    end, index + getCharacterLength(name, data[index] & 0xFF, index + 1 < end ? data[index + 1] : 0));
            String hex = HexFormat.of().formatHex(data, index, nextIndex);
            if (!charactersByHex.containsKey(hex)) {
                charactersByHex.put(hex, convertOnServer(name, hex));
            }
            text.append(charactersByHex.get(hex));
            index = nextIndex;
        }
        return text.toString();
    }

    private static int getCharacterLength(String name, int firstByte, int secondByte) {
        return switch (name) {
            case "sjis", "cp932" -> firstByte >= 0xA1 && firstByte <= 0xDF ? 1 : 2;
            case "ujis", "eucjpms" -> firstByte == 0x8F ? 3 : 2;
            case "gb18030" -> secondByte >= '0' && secondByte <= '9' ? 4 : 2;
            default -> 2;
        };
    }

    private String convertOnServer(String name, String hex) throws SQLException {
        // An ASCII column can hold other bytes, which a literal cannot.
        return name.equals("ascii")
                ? new String(HexFormat.of().parseHex(hex), StandardCharsets.US_ASCII).replace('\uFFFD', '?')
                : connection.queryText("SELECT CONVERT(_%s x'%s' USING utf8mb4)".formatted(name, hex));
    }
}
