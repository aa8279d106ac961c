package io.livemirror.execution.function;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.ByteaText;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.Utf8;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/** Functions of bytea and uuid: encodings and digests. */
final class BinaryFunctions {
    private static final int BASE64_LINE_LENGTH = 76;

    private BinaryFunctions() {}

    static void register(FunctionRegistry registry) {
        registry.addKernel("||(bytea, bytea) bytea", (_, _) -> TextFunctions::concatenateVectors);
        for (String type : List.of("text", "bytea")) {
            registry.addFunction(
                    "md5(" + type + ") text", row -> HexFormat.of().formatHex(computeDigest("MD5", row.getBytes(0))));
        }
        for (int bitCount : new int[] {224, 256, 384, 512}) {
            registry.addFunction(
                    "sha" + bitCount + "(bytea) bytea", row -> computeDigest("SHA-" + bitCount, row.getBytes(0)));
        }
        registry.addFunction("encode(bytea, text) text", row -> encodeBytes(row.getBytes(0), row.getString(1)));
        registry.addFunction("decode(text, text) bytea", row -> decodeText(row.getString(0), row.getString(1)));
        registry.addFunction("convert_to(text, name) bytea", BinaryFunctions::getUtf8Bytes);
        registry.addFunction(
                "convert_from(bytea, name) text", row -> Utf8.decodeText(getUtf8Bytes(row), 0, row.getBytes(0).length));
        registry.addFunction("get_byte(bytea, int4) int4", row -> readByte(row.getBytes(0), row.getInt(1)));
        registry.addFunction(
                "position(bytea, bytea) int4",
                row -> new String(row.getBytes(0), ISO_8859_1).indexOf(new String(row.getBytes(1), ISO_8859_1)) + 1L);
        for (String name : List.of("gen_random_uuid", "uuidv4")) {
            registry.addVolatileFunction(
                    name + "() uuid",
                    _ -> TextFormat.parseObject(DataType.UUID, UUID.randomUUID().toString(), ZoneOffset.UTC));
        }
        registry.addUnsupported(
                "btrim(bytea, bytea)",
                "ltrim(bytea, bytea)",
                "rtrim(bytea, bytea)",
                "reverse(bytea)",
                "overlay(bytea, bytea, int4)",
                "overlay(bytea, bytea, int4, int4)",
                "length(bytea, name)",
                "like_escape(bytea, bytea)");
    }

    private static byte[] computeDigest(String algorithm, byte[] data) {
        try {
            return MessageDigest.getInstance(algorithm).digest(data);
        } catch (NoSuchAlgorithmException missing) {
            throw new IllegalStateException("the JDK lacks algorithm=" + algorithm, missing);
        }
    }

    private static byte[] getUtf8Bytes(Arguments row) {
        if (!row.getString(1).matches("(?i)utf-?8")) {
            throw LivemirrorException.createUnsupported("encoding \"" + row.getString(1) + "\"");
        }
        return row.getBytes(0);
    }

    private static long readByte(byte[] bytes, int index) {
        if (index < 0 || index >= bytes.length) {
            throw new LivemirrorException(
                    SqlState.ARRAY_SUBSCRIPT_ERROR, "index " + index + " out of valid range, 0.." + (bytes.length - 1));
        }
        return bytes[index] & 0xFF;
    }

    private static String encodeBytes(byte[] bytes, String format) {
        return switch (format.toLowerCase(Locale.ROOT)) {
            case "hex" -> HexFormat.of().formatHex(bytes);
            case "base64" -> {
                // PostgreSQL also ends a last line that is full and has no padding.
                String encoded = Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'})
                        .encodeToString(bytes);
                yield bytes.length > 0 && bytes.length % (BASE64_LINE_LENGTH / 4 * 3) == 0 ? encoded + "\n" : encoded;
            }
            case "escape" -> {
                StringBuilder text = new StringBuilder();
                for (byte value : bytes) {
                    text.append(
                            value <= 0
                                    ? "\\%03o".formatted(value)
                                    : value == '\\' ? "\\\\" : Character.toString(value));
                }
                yield text.toString();
            }
            default -> throw createUnknownFormat(format);
        };
    }

    private static byte[] decodeText(String text, String format) {
        return switch (format.toLowerCase(Locale.ROOT)) {
            case "hex" -> ByteaText.parseHex(text);
            case "escape" -> ByteaText.parseEscapes(text);
            case "base64" -> {
                String symbols = text.replaceAll("[ \t\r\n]", "");
                if (symbols.length() % 4 != 0 || !symbols.matches("[A-Za-z0-9+/]*+={0,2}")) {
                    throw new LivemirrorException(
                            SqlState.INVALID_PARAMETER_VALUE, "invalid symbol or padding in base64 data");
                }
                yield Base64.getDecoder().decode(symbols);
            }
            default -> throw createUnknownFormat(format);
        };
    }

    private static LivemirrorException createUnknownFormat(String format) {
        return new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "unrecognized encoding: \"" + format + "\"");
    }
}
