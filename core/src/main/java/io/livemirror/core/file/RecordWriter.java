package io.livemirror.core.file;

import static io.livemirror.core.file.RecordPages.CHECKSUM_OFFSET;
import static io.livemirror.core.file.RecordPages.PAGE_BYTES;
import static io.livemirror.core.file.RecordPages.PAYLOAD_OFFSET;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.memory.Layouts;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.DictionaryVector;
import io.livemirror.core.vector.LongVector;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Transposes one block at a time into pages of records, and builds their index. The caller supplies every field of each block. */
final class RecordWriter {
    /** A longer dictionary entry is stored as its code. A shorter one is copied, so that reading it needs no dictionary. */
    static final int MAX_COPIED_ENTRY_BYTES = 16;

    /** Further columns have no field. */
    static final int MAX_FIELD_COUNT = 512;

    private static final int MAX_TAG_BYTES = 5;

    private final RecordLayout layout;
    private final int seed;
    private final OutputStream output;
    private final byte[] page = new byte[PAGE_BYTES + ByteArrays.COPY_PADDING];
    /** For each block, the position of its first page and the index of that page's entry. */
    private final LongArrayList blockWords = new LongArrayList();
    /** For each page, the number of its block's records that start before it. */
    private final IntArrayList pageEntries = new IntArrayList();

    /** The block's tagged strings, a field after another. */
    private byte[] strings = {};

    private int stringBytes;
    /** By string field, where its next value is in {@link #strings}. */
    private final int[] cursors;

    private final int[] recordSizes = new int[EncodedColumn.BLOCK_ROW_COUNT];
    private final byte[] fixedParts;
    private int rowCount;
    private int startedCount;
    private long position;
    private int pageOffset;

    RecordWriter(RecordLayout layout, int seed, OutputStream output) {
        this.layout = layout;
        this.seed = seed;
        this.output = output;
        cursors = new int[layout.stringCount];
        fixedParts = new byte[EncodedColumn.BLOCK_ROW_COUNT * layout.fixedBytes + Long.BYTES];
    }

    void startBlock(int blockRowCount) {
        rowCount = blockRowCount;
        stringBytes = 0;
        Arrays.fill(recordSizes, layout.fixedBytes);
        Arrays.fill(fixedParts, (byte) 0);
    }

    /** Returns whether further strings of the block must be absent, which bounds the memory. */
    boolean isBlockFull() {
        return stringBytes > 4 * SourceBlock.MAX_COMPRESSED_BYTES;
    }

    void addIntegers(int fieldIndex, LongVector vector) {
        long base = layout.fields[fieldIndex].base();
        int flagIndex = layout.nullFlagIndexes[fieldIndex];
        long[] values = vector.values();
        boolean[] nulls = vector.nulls();
        for (int row = 0, start = 0; row < rowCount; row++, start += layout.fixedBytes) {
            if (nulls != null && nulls[row]) {
                fixedParts[start + flagIndex / Byte.SIZE] |= (byte) (1 << flagIndex % Byte.SIZE);
            } else {
                int offset = start + layout.offsets[fieldIndex];
                ByteArrays.putLong(fixedParts, offset, ByteArrays.getLong(fixedParts, offset) | (values[row] - base));
            }
        }
    }

    /** {@code kind} is that of the tags. With {@code dictionaryCodes}, long values are replaced by those. */
    void addStrings(int fieldIndex, BytesVector vector, int kind, int @Nullable [] dictionaryCodes) {
        startStrings(fieldIndex, vector.sumLengths(0, rowCount));
        byte[] target = strings;
        int end = stringBytes;
        for (int row = 0; row < rowCount; row++) {
            int start = end;
            int length = vector.lengths()[row];
            if (vector.isNull(row)) {
                target[end++] = RecordLayout.NULL_TAG;
            } else if (dictionaryCodes != null && length > MAX_COPIED_ENTRY_BYTES) {
                int tag = dictionaryCodes[row] << RecordLayout.KIND_BITS | RecordLayout.DICTIONARY_CODE;
                end = RecordLayout.writeVarint(tag, target, end);
            } else {
                end = RecordLayout.writeVarint(length << RecordLayout.KIND_BITS | kind, target, end);
                ByteArrays.copyPadded(vector.data(), vector.starts()[row], target, end, length);
                end += length;
            }
            recordSizes[row] += end - start;
        }
        stringBytes = end;
    }

    /** Stores every value as its code in the dictionary of the file's column. */
    void addCodes(int fieldIndex, DictionaryVector vector) {
        startStrings(fieldIndex, 0);
        int[] codes = vector.codes();
        boolean[] nulls = vector.nulls();
        int end = stringBytes;
        for (int row = 0; row < rowCount; row++) {
            int start = end;
            int tag = nulls != null && nulls[row]
                    ? RecordLayout.NULL_TAG
                    : codes[row] << RecordLayout.KIND_BITS | RecordLayout.DICTIONARY_CODE;
            end = RecordLayout.writeVarint(tag, strings, end);
            recordSizes[row] += end - start;
        }
        stringBytes = end;
    }

    /** Marks the block's values of a string field as stored only in their column. */
    void addAbsentStrings(int fieldIndex) {
        startStrings(fieldIndex, 0);
        for (int row = 0; row < rowCount; row++) {
            strings[stringBytes++] = RecordLayout.ABSENT_TAG;
            recordSizes[row]++;
        }
    }

    private void startStrings(int fieldIndex, long valueBytes) {
        cursors[fieldIndex] = stringBytes;
        int requiredBytes =
                Math.toIntExact(stringBytes + valueBytes + (long) rowCount * MAX_TAG_BYTES + ByteArrays.COPY_PADDING);
        if (strings.length < requiredBytes) {
            strings = Arrays.copyOf(strings, requiredBytes + requiredBytes / 4);
        }
    }

    /** Writes the block's pages at {@code startPosition}, where the output is, and returns their end. */
    long finishBlock(long startPosition) throws IOException {
        position = startPosition;
        blockWords.addLong(position);
        blockWords.addLong(pageEntries.size());
        byte[] sizeBytes = new byte[MAX_TAG_BYTES];
        startedCount = 0;
        startPage();
        for (int row = 0; row < rowCount; row++) {
            if (pageOffset == CHECKSUM_OFFSET) {
                writePage();
                startPage();
            }
            if (pageEntries.getInt(pageEntries.size() - 1) == row) {
                ByteArrays.putShort(page, 0, (short) pageOffset);
            }
            startedCount++;
            if (recordSizes[row] + MAX_TAG_BYTES <= CHECKSUM_OFFSET - pageOffset) {
                copyWholeRecord(row);
                continue;
            }
            appendBytes(sizeBytes, 0, RecordLayout.writeVarint(recordSizes[row], sizeBytes, 0));
            for (int fieldIndex = 0; fieldIndex < cursors.length; fieldIndex++) {
                int start = cursors[fieldIndex];
                cursors[fieldIndex] = RecordLayout.skipString(strings, start);
                appendBytes(strings, start, cursors[fieldIndex] - start);
            }
            appendBytes(fixedParts, row * layout.fixedBytes, layout.fixedBytes);
        }
        Arrays.fill(page, pageOffset, CHECKSUM_OFFSET, (byte) 0);
        writePage();
        return position;
    }

    /** Appends a record that fits the current page. */
    private void copyWholeRecord(int row) {
        int offset = RecordLayout.writeVarint(recordSizes[row], page, pageOffset);
        for (int fieldIndex = 0; fieldIndex < cursors.length; fieldIndex++) {
            int start = cursors[fieldIndex];
            int end = RecordLayout.skipString(strings, start);
            if (end - start == 1) {
                page[offset] = strings[start];
            } else {
                ByteArrays.copyPadded(strings, start, page, offset, end - start);
            }
            offset += end - start;
            cursors[fieldIndex] = end;
        }
        ByteArrays.copyPadded(fixedParts, row * layout.fixedBytes, page, offset, layout.fixedBytes);
        pageOffset = offset + layout.fixedBytes;
    }

    private void appendBytes(byte[] source, int start, int length) throws IOException {
        int offset = start;
        int remainingBytes = length;
        while (remainingBytes > CHECKSUM_OFFSET - pageOffset) {
            int partBytes = CHECKSUM_OFFSET - pageOffset;
            System.arraycopy(source, offset, page, pageOffset, partBytes);
            offset += partBytes;
            remainingBytes -= partBytes;
            writePage();
            startPage();
        }
        ByteArrays.copyPadded(source, offset, page, pageOffset, remainingBytes);
        pageOffset += remainingBytes;
    }

    private void startPage() {
        pageEntries.addInt(startedCount);
        ByteArrays.putShort(page, 0, (short) CHECKSUM_OFFSET);
        pageOffset = PAYLOAD_OFFSET;
    }

    private void writePage() throws IOException {
        ByteArrays.putInt(
                page, CHECKSUM_OFFSET, RecordPages.computeChecksum(seed, position, MemorySegment.ofArray(page)));
        output.write(page, 0, PAGE_BYTES);
        position += PAGE_BYTES;
    }

    /** Returns what {@link RowRecords} opens. */
    byte[] encodeIndex() {
        byte[] bytes = new byte
                [Long.BYTES * (4 + blockWords.size())
                        + layout.fields.length * RecordLayout.FIELD_BYTES
                        + Short.BYTES * pageEntries.size()];
        ByteBuffer index = ByteBuffer.wrap(bytes).order(Layouts.ORDER);
        index.putInt(seed).putInt(layout.fields.length);
        Arrays.stream(layout.fields).forEach(field -> field.writeTo(index));
        blockWords.forEachOrderedLong(index::putLong);
        index.putLong(position).putLong(pageEntries.size());
        pageEntries.forEachOrderedInt(entry -> index.putShort((short) entry));
        return bytes;
    }
}
