package io.livemirror.core.encoding;

import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.Layouts;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The symbols of a compressed column, after FSST (Boncz, Neumann and Leis, 2020). Each byte of a compressed value is the
 * code of a symbol of 1 to 7 bytes, or {@link #ESCAPE} before a literal byte, so any value can be decoded alone. Immutable.
 */
public final class SymbolTable {
    public static final int MAX_SYMBOL_LENGTH = 7;
    public static final int HEAP_BYTES = 2200;

    static final int ESCAPE = 255;
    static final int LENGTH_SHIFT = 56;
    private static final long BYTES_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);
    private static final long INTS_OFFSET = UnsafeApi.arrayBaseOffset(int[].class);
    private static final long LONGS_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

    /** The files of a table mostly have equal symbols. Sharing them keeps them in the processor's cache. */
    private static final Map<SymbolTable, WeakReference<SymbolTable>> SHARED_TABLES = new WeakHashMap<>();

    /** The bytes of each symbol, below its length. */
    private final long[] symbols;

    private final int expectedPercent;

    /** {@code expectedPercent} is the compressed size of the block that the symbols were chosen for. */
    SymbolTable(long[] symbols, int expectedPercent) {
        this.symbols = Arrays.copyOf(symbols, ESCAPE);
        this.expectedPercent = expectedPercent;
        for (long symbol : this.symbols) {
            Objects.checkIndex(symbol >>> LENGTH_SHIFT, MAX_SYMBOL_LENGTH + 1);
        }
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

    /** Returns the length of the value of {@code codes}. */
    int computeDecodedLength(MemorySegment codes) {
        int length = 0;
        boolean isLiteral = false;
        for (int index = 0, count = (int) codes.byteSize(); index < count; index++) {
            int code = codes.get(Layouts.BYTE, index) & 0xFF;
            if (isLiteral || code == ESCAPE) {
                length += isLiteral ? 1 : 0;
                isLiteral = !isLiteral;
            } else {
                length += (int) (symbols[code] >>> LENGTH_SHIFT);
            }
        }
        return length;
    }

    /** Like {@link #decodeValue} for {@code codeCount} codes of consecutive values. It stores where each code's bytes start in {@code positions}. */
    int decodeValues(byte[] codes, int codeCount, byte[] target, int start, int[] positions) {
        Objects.checkFromIndexSize(start, (long) codeCount * MAX_SYMBOL_LENGTH + 1, target.length);
        Objects.checkIndex(codeCount, positions.length);
        long[] table = symbols;
        int position = start;
        int index = 0;
        while (index < codeCount) {
            for (; index + Long.BYTES <= codeCount; index += Long.BYTES) {
                long word = ByteArrays.getLong(codes, index);
                if (((~word - ByteArrays.LOW_BITS) & word & ByteArrays.HIGH_BITS) != 0) {
                    break;
                }
                position = decodeFourSymbols(table, word, target, position, positions, index);
                position = decodeFourSymbols(
                        table, word >>> Integer.SIZE, target, position, positions, index + Integer.BYTES);
            }
            // The codes through the next escape, or the last ones.
            for (int code = 0; code != ESCAPE && index < codeCount; index++) {
                code = codes[index] & 0xFF;
                if (code != ESCAPE) {
                    position = decodeSymbol(table, code, target, position, positions, index);
                } else {
                    positions[index] = position;
                    target[position++] = codes[++index];
                }
            }
        }
        positions[codeCount] = position;
        return position;
    }

    private static int decodeFourSymbols(
            long[] table, long codes, byte[] target, int start, int[] positions, long index) {
        int position = decodeSymbol(table, codes, target, start, positions, index);
        position = decodeSymbol(table, codes >>> 8, target, position, positions, index + 1);
        position = decodeSymbol(table, codes >>> 16, target, position, positions, index + 2);
        return decodeSymbol(table, codes >>> 24, target, position, positions, index + 3);
    }

    /** Decodes the lowest byte of {@code codes}, which is no escape. The caller has checked the bounds. */
    private static int decodeSymbol(
            long[] table, long codes, byte[] target, int position, int[] positions, long index) {
        long symbol = UnsafeApi.getLong(table, LONGS_OFFSET + (codes & 0xFF) * Long.BYTES);
        UnsafeApi.putLong(target, BYTES_OFFSET + position, symbol);
        UnsafeApi.putInt(positions, INTS_OFFSET + index * Integer.BYTES, position);
        return position + (int) (symbol >>> LENGTH_SHIFT);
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
