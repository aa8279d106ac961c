package io.livemirror.protocol.transport;

import java.nio.ByteBuffer;
import java.util.List;

/** An enum constant that messages name by an id. An id never changes and is never reused, so releases can be mixed. */
public interface WireConstant {
    byte getWireId();

    /** Reads one id, and returns the one of {@code constants} that has it. */
    static <T extends WireConstant> T readConstant(List<T> constants, ByteBuffer message) {
        byte id = message.get();
        for (T constant : constants) {
            if (constant.getWireId() == id) {
                return constant;
            }
        }
        throw new IllegalArgumentException("wireId=%d is none of %s".formatted(id, constants));
    }
}
