package io.livemirror.core.file;

import io.livemirror.core.buffer.RecordCache;
import io.livemirror.core.encoding.VectorBuffer;
import io.livemirror.core.memory.ByteArrays;
import java.util.Set;

/** The values of one row, as its {@link RowRecords} store them. Fields are read fastest in ascending order. For one thread at a time. */
public final class RowRecord {
    private final RowRecords owner;
    private final int rowIndex;
    private final byte[] bytes;
    private int cursorFieldIndex;
    private int cursorOffset;

    RowRecord(RowRecords owner, int rowIndex, byte[] bytes) {
        this.owner = owner;
        this.rowIndex = rowIndex;
        this.bytes = bytes;
    }

    public RowRecords getRecords() {
        return owner;
    }

    @SuppressWarnings("ReferenceEquality")
    public boolean isRowOf(RowRecords records, int expectedRowIndex) {
        return owner == records && rowIndex == expectedRowIndex;
    }

    /** Appends the value of a field, or returns false if only its column has it. */
    public boolean tryAppendValue(int fieldIndex, VectorBuffer target) {
        RecordLayout layout = owner.layout;
        RecordLayout.Field field = layout.fields[fieldIndex];
        if (fieldIndex >= layout.stringCount) {
            int start = bytes.length - layout.fixedBytes;
            int flagIndex = layout.nullFlagIndexes[fieldIndex];
            if (flagIndex >= 0 && (bytes[start + flagIndex / Byte.SIZE] >> flagIndex % Byte.SIZE & 1) != 0) {
                target.appendNull();
            } else {
                target.appendLong(field.base()
                        + ByteArrays.getPartialLong(bytes, start + layout.offsets[fieldIndex], field.width()));
            }
            return true;
        }
        int tag = seekString(fieldIndex);
        int start = cursorOffset + RecordLayout.countVarintBytes(tag);
        int argument = tag >>> RecordLayout.KIND_BITS;
        switch (tag & RecordLayout.KIND_MASK) {
            case RecordLayout.LITERAL -> target.appendBytes(bytes, start, argument);
            case RecordLayout.SYMBOL_CODES ->
                target.appendDecoded(owner.getColumn(fieldIndex).getSymbols(), bytes, start, argument);
            case RecordLayout.DICTIONARY_CODE ->
                target.appendRow(owner.getColumn(fieldIndex).getDictionary().values(), argument);
            default -> {
                if (tag == RecordLayout.ABSENT_TAG) {
                    return false;
                }
                target.appendNull();
            }
        }
        return true;
    }

    /** Returns whether {@link #tryAppendValue} succeeds. It loads the dictionary or the symbols that the value needs. */
    public boolean tryPrepareValue(int fieldIndex) {
        if (fieldIndex >= owner.layout.stringCount) {
            return true;
        }
        int tag = seekString(fieldIndex);
        switch (tag & RecordLayout.KIND_MASK) {
            case RecordLayout.SYMBOL_CODES -> owner.getColumn(fieldIndex).getSymbols();
            case RecordLayout.DICTIONARY_CODE -> owner.getColumn(fieldIndex).getDictionary();
            default -> {}
        }
        return tag != RecordLayout.ABSENT_TAG;
    }

    /** Moves the cursor to a string field, and returns its tag. */
    private int seekString(int fieldIndex) {
        if (fieldIndex < cursorFieldIndex) {
            cursorFieldIndex = 0;
            cursorOffset = 0;
        }
        for (; cursorFieldIndex < fieldIndex; cursorFieldIndex++) {
            cursorOffset = RecordLayout.skipString(bytes, cursorOffset);
        }
        return RecordLayout.readVarint(bytes, cursorOffset);
    }

    /** Keeps the integers and the strings of {@code columnIds} for {@link RowRecords#findCachedRecord}. */
    public void cacheValues(Set<Integer> columnIds) {
        RecordLayout layout = owner.layout;
        byte[] kept = new byte[Math.min(bytes.length, RecordCache.MAX_RECORD_BYTES)];
        int keptBytes = 0;
        int start = 0;
        for (int fieldIndex = 0; fieldIndex < layout.stringCount; fieldIndex++) {
            int end = RecordLayout.skipString(bytes, start);
            boolean isKept = columnIds.contains(layout.fields[fieldIndex].columnId());
            if (keptBytes + (isKept ? end - start : 1) > kept.length) {
                return;
            }
            if (isKept) {
                System.arraycopy(bytes, start, kept, keptBytes, end - start);
                keptBytes += end - start;
            } else {
                kept[keptBytes++] = RecordLayout.ABSENT_TAG;
            }
            start = end;
        }
        if (keptBytes + layout.fixedBytes <= kept.length) {
            System.arraycopy(bytes, start, kept, keptBytes, layout.fixedBytes);
            owner.cacheRecord(rowIndex, kept, keptBytes + layout.fixedBytes);
        }
    }
}
