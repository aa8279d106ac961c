package io.livemirror.core.encoding;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.Layouts;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The symbols of a compressed column, after FSST (Boncz, Neumann and Leis, 2020). Each byte of a compressed value is the
 * code of a symbol of 1 to 7 bytes, or {@link #ESCAPE} before a literal byte, so any value can be decoded alone. Immutable.
 */
public final class SymbolTable {
    public static final int MAX_SYMBOL_LENGTH = 7;

    static final int ESCAPE = 255;
    static final int LENGTH_SHIFT = 56;

    /** The files of a table mostly have equal symbols. Sharing them keeps them in the processor's cache. */
    private static final Map<SymbolTable, WeakReference<SymbolTable>> SHARED_TABLES = new WeakHashMap<>();

    /** The bytes of each symbol, below its length. */
    private final long[] symbols;

    private final int expectedPercent;

    /** {@code expectedPercent} is the compressed size of the block that the symbols were chosen for. */
    SymbolTable(long[] symbols, int expectedPercent) {
        this.symbols = Arrays.copyOf(symbols, ESCAPE);
        this.expectedPercent = expectedPercent;
    }

    public static SymbolTable readFrom(ByteBuffer buffer) {
        long[] symbols = new long[ESCAPE];
        Arrays.setAll(symbols, _ -> buffer.getLong());
        SymbolTable table = new SymbolTable(symbols, buffer.getInt());
        synchronized (SHARED_TABLES) {
            return Objects.requireNonNullElse(
                    SHARED_TABLES.computeIfAbsent(table, WeakReference::new).get(), table);
        }
    }

    public byte[] toBytes() {
        ByteBuffer buffer =
                ByteBuffer.allocate(ESCAPE * Long.BYTES + Integer.BYTES).order(Layouts.ORDER);
        Arrays.stream(symbols).forEach(buffer::putLong);
        buffer.putInt(expectedPercent);
        return buffer.array();
    }

    long getSymbol(int code) {
        return symbols[code];
    }

    public int getExpectedPercent() {
        return expectedPercent;
    }

    SymbolTable withExpectedPercent(int percent) {
        return new SymbolTable(symbols, percent);
    }

    /**
     * Decodes {@code codes[from..to)} to {@code target} from {@code start}, and returns the end. The target needs room
     * for {@link #MAX_SYMBOL_LENGTH} bytes per code, and one more.
     */
    int decodeValue(byte[] codes, int from, int to, byte[] target, int start) {
        long[] table = symbols;
        int position = start;
        int index = from;
        while (index < to) {
            int code = codes[index++] & 0xFF;
            if (code < table.length) {
                long symbol = table[code];
                ByteArrays.putLong(target, position, symbol);
                position += (int) (symbol >>> LENGTH_SHIFT);
            } else {
                target[position++] = codes[index++];
            }
        }
        return position;
    }

    /** Like {@link #decodeValue} for {@code codeCount} codes of consecutive values. It stores where each code's bytes start in {@code positions}. */
    int decodeValues(byte[] codes, int codeCount, byte[] target, int start, int[] positions) {
        long[] table = symbols;
        int position = start;
        int literalIndex = -1;
        for (int index = 0; index < codeCount; index++) {
            int code = codes[index] & 0xFF;
            positions[index] = position;
            if (index == literalIndex) {
                target[position++] = (byte) code;
            } else if (code < table.length) {
                long symbol = table[code];
                ByteArrays.putLong(target, position, symbol);
                position += (int) (symbol >>> LENGTH_SHIFT);
            } else {
                literalIndex = index + 1;
            }
        }
        positions[codeCount] = position;
        return position;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SymbolTable table
                && expectedPercent == table.expectedPercent
                && Arrays.equals(symbols, table.symbols);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(symbols);
    }
}
