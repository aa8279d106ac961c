package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/** A value of an OID alias type such as regclass. It carries its name, so that output needs no catalog. */
public record ObjectIdentifier(long oid, String name) {
    static ObjectIdentifier fromBytes(byte[] data, int start, int length) {
        return new ObjectIdentifier(
                Integer.toUnsignedLong(ByteBuffer.wrap(data).getInt(start)),
                new String(data, start + Integer.BYTES, length - Integer.BYTES, UTF_8));
    }

    byte[] toBytes() {
        byte[] nameBytes = name.getBytes(UTF_8);
        return ByteBuffer.allocate(Integer.BYTES + nameBytes.length)
                .putInt((int) oid)
                .put(nameBytes)
                .array();
    }
}
