package io.livemirror.connector.postgres.source;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Converts pgoutput messages to UTF-8, from the encodings that can store a byte that is no character. The server's own
 * conversion would fail at such a byte on every attempt, and so stop the changes of all tables.
 */
record MessageTranscoder(Charset charset) {
    /** Returns null if the server should convert {@code serverEncoding}. */
    static @Nullable MessageTranscoder findForEncoding(String serverEncoding) {
        String charsetName = switch (serverEncoding) {
            case "SQL_ASCII" -> "UTF-8";
            case "LATIN3" -> "ISO-8859-3";
            case "ISO_8859_6", "ISO_8859_7", "ISO_8859_8" -> serverEncoding.replace('_', '-');
            default -> serverEncoding.matches("WIN(125\\d|874)") ? serverEncoding.replace("WIN", "windows-") : null;
        };
        return charsetName == null ? null : new MessageTranscoder(Charset.forName(charsetName));
    }

    /** Converts the values of a change and the names of a Relation message. Only a change can fail. */
    ByteBuffer convertMessage(ByteBuffer message) throws CharacterCodingException {
        byte type = message.get(message.position());
        if ("IUDR".indexOf(type) < 0) {
            return message;
        }
        ByteBuffer input = message.duplicate();
        ByteArrayOutputStream output = new ByteArrayOutputStream(input.remaining());
        copyBytes(input, 1 + Integer.BYTES, output);
        if (type == 'R') {
            convertRelation(input, output);
        }
        while (input.hasRemaining()) {
            convertTuple(input, output);
        }
        return ByteBuffer.wrap(output.toByteArray());
    }

    private void convertRelation(ByteBuffer input, ByteArrayOutputStream output) {
        convertName(input, output);
        convertName(input, output);
        copyBytes(input, 1 + Short.BYTES, output);
        while (input.hasRemaining()) {
            copyBytes(input, 1, output);
            convertName(input, output);
            copyBytes(input, 2 * Integer.BYTES, output);
        }
    }

    private void convertTuple(ByteBuffer input, ByteArrayOutputStream output) throws CharacterCodingException {
        int columnCount = input.getShort(input.position() + 1);
        copyBytes(input, 1 + Short.BYTES, output);
        for (int index = 0; index < columnCount; index++) {
            byte kind = input.get();
            output.write(kind);
            if (kind == 't') {
                int length = input.getInt();
                byte[] value = charset.newDecoder()
                        .decode(input.slice(input.position(), length))
                        .toString()
                        .getBytes(StandardCharsets.UTF_8);
                input.position(input.position() + length);
                output.writeBytes(
                        ByteBuffer.allocate(Integer.BYTES).putInt(value.length).array());
                output.writeBytes(value);
            }
        }
    }

    private void convertName(ByteBuffer input, ByteArrayOutputStream output) {
        int start = input.position();
        int length = 0;
        while (input.get() != 0) {
            length++;
        }
        output.writeBytes(
                charset.decode(input.slice(start, length + 1)).toString().getBytes(StandardCharsets.UTF_8));
    }

    private static void copyBytes(ByteBuffer input, int byteCount, ByteArrayOutputStream output) {
        for (int index = 0; index < byteCount; index++) {
            output.write(input.get());
        }
    }
}
