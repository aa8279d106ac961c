package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;

/** Parses bytea's hex and escape formats. */
public final class ByteaText {
    private ByteaText() {}

    static byte[] parse(String text) {
        return text.startsWith("\\x") ? parseHex(text.substring(2)) : parseEscapes(text);
    }

    /** Parses pairs of hexadecimal digits, between which whitespace is ignored. */
    public static byte[] parseHex(String text) {
        ByteArrayOutputStream output = new ByteArrayOutputStream(text.length() / 2);
        int index = 0;
        while (index < text.length()) {
            if (" \t\r\n".indexOf(text.charAt(index)) >= 0) {
                index++;
            } else if (index + 1 < text.length()
                    && HexFormat.isHexDigit(text.charAt(index))
                    && HexFormat.isHexDigit(text.charAt(index + 1))) {
                output.write(HexFormat.fromHexDigits(text, index, index + 2));
                index += 2;
            } else {
                throw new LivemirrorException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "invalid hexadecimal data: expected two digits at offset " + index);
            }
        }
        return output.toByteArray();
    }

    public static byte[] parseEscapes(String text) {
        String bytes = new String(text.getBytes(UTF_8), ISO_8859_1);
        ByteArrayOutputStream output = new ByteArrayOutputStream(bytes.length());
        int index = 0;
        while (index < bytes.length()) {
            char character = bytes.charAt(index++);
            if (character != '\\') {
                output.write(character);
            } else if (bytes.startsWith("\\", index)) {
                output.write(bytes.charAt(index++));
            } else if (index + 3 <= bytes.length()
                    && bytes.substring(index, index + 3).matches("[0-3][0-7][0-7]")) {
                output.write(Integer.parseInt(bytes, index, index + 3, 8));
                index += 3;
            } else {
                throw TextFormat.createInvalidSyntax(TypeKind.BYTEA, text);
            }
        }
        return output.toByteArray();
    }
}
