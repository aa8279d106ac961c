package io.livemirror.sql.parser;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the backslash escapes of an {@code E'...'} string. */
final class StringEscapes {
    private static final Pattern ESCAPE = Pattern.compile(
            "\\\\(?:(?<octal>[0-7]{1,3})|x(?<hexadecimal>\\p{XDigit}{1,2})|(?<utf16>u\\p{XDigit}{4}(?:\\\\u[dD][c-fC-F]\\p{XDigit}{2})?)"
                    + "|U(?<codePoint>00(?:0\\p{XDigit}|10)\\p{XDigit}{4})|(?<character>.))",
            Pattern.DOTALL);

    private StringEscapes() {}

    static String decodeEscapes(String text) {
        // Octal and hexadecimal escapes denote bytes, which must form valid UTF-8 together.
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Matcher matcher = ESCAPE.matcher(text);
        int end = 0;
        for (; matcher.find(); end = matcher.end()) {
            bytes.writeBytes(text.substring(end, matcher.start()).getBytes(StandardCharsets.UTF_8));
            if (matcher.group("octal") != null) {
                bytes.write(Integer.parseInt(matcher.group("octal"), 8));
            } else if (matcher.group("hexadecimal") != null) {
                bytes.write(Integer.parseInt(matcher.group("hexadecimal"), 16));
            } else {
                bytes.writeBytes(decodeCharacter(matcher).getBytes(StandardCharsets.UTF_8));
            }
        }
        bytes.writeBytes(text.substring(end).getBytes(StandardCharsets.UTF_8));
        try {
            String decoded = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes.toByteArray()))
                    .toString();
            if (decoded.indexOf(0) >= 0) {
                throw new CharacterCodingException();
            }
            return decoded;
        } catch (CharacterCodingException exception) {
            throw new LivemirrorException(
                    SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                    "invalid byte sequence for encoding \"UTF8\" in string \"" + text + "\"",
                    exception);
        }
    }

    private static String decodeCharacter(Matcher matcher) {
        if (matcher.group("codePoint") != null) {
            return Character.toString(Integer.parseInt(matcher.group("codePoint"), 16));
        }
        String units = matcher.group("utf16");
        if (units != null) {
            StringBuilder decoded = new StringBuilder();
            for (int offset = 1; offset < units.length(); offset += 6) {
                decoded.append((char) Integer.parseInt(units, offset, offset + 4, 16));
            }
            if (!StandardCharsets.UTF_8.newEncoder().canEncode(decoded)) {
                throw new LivemirrorException(
                        SqlState.SYNTAX_ERROR, "invalid Unicode surrogate pair \"" + matcher.group() + "\"");
            }
            return decoded.toString();
        }
        String character = matcher.group("character");
        return switch (character) {
            case "b" -> "\b";
            case "f" -> "\f";
            case "n" -> "\n";
            case "r" -> "\r";
            case "t" -> "\t";
            case "v" -> Character.toString(11);
            case "u", "U" -> throw new LivemirrorException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
            default -> character;
        };
    }
}
