package io.livemirror.storage.table;

import io.livemirror.core.vector.ColumnVector;
import io.livemirror.protocol.change.Operation;
import io.livemirror.protocol.change.TableChanges;
import io.livemirror.storage.index.InlineKey;
import io.livemirror.storage.index.KeyCoder;
import org.jspecify.annotations.Nullable;

/**
 * The keys that the changes to one table look up, a slice at a time. The first probes of a slice are the keys of its
 * rows, in row order, and the rest are its old keys.
 */
public final class KeyProbes implements InlineKey.Source {
    private final TableChanges changes;
    private final KeyCoder coder;
    private final ColumnVector[] rowKeys;
    private final ColumnVector[] oldKeys;
    /** By row of the changes. */
    private final byte[] rowOperations;

    private long[] codes = {};
    private int rowStart;
    private int rowCount;
    private int oldKeyStart;
    private int oldKeyCount;
    private boolean hasHashedCodes;

    KeyProbes(KeyCoder coder, TableChanges changes) {
        this.coder = coder;
        this.changes = changes;
        rowOperations = new byte[changes.rows().rowCount() + 1];
        int rowIndex = 0;
        for (byte operation : changes.operations()) {
            rowOperations[rowIndex] = operation;
            rowIndex += Operation.countRows(operation);
        }
        rowKeys = coder.normalizeKeys(
                coder.selectKeyColumns(changes.rows().columns()), changes.rows().rowCount());
        oldKeys = changes.keys().rowCount() == 0
                ? rowKeys
                : coder.normalizeKeys(changes.keys().columns(), changes.keys().rowCount());
    }

    /** Returns one slice with all keys. */
    public static KeyProbes createForAllChanges(KeyCoder coder, TableChanges changes) {
        KeyProbes probes = new KeyProbes(coder, changes);
        probes.setCodes(new long[changes.rows().rowCount() + changes.keys().rowCount()]);
        probes.advanceSlice(changes.rows().rowCount(), changes.keys().rowCount());
        return probes;
    }

    /** Moves to the next {@code sliceRowCount} rows and {@code sliceKeyCount} old keys, and computes their codes. */
    void advanceSlice(int sliceRowCount, int sliceKeyCount) {
        rowStart += rowCount;
        oldKeyStart += oldKeyCount;
        rowCount = sliceRowCount;
        oldKeyCount = sliceKeyCount;
        coder.computeCodes(rowKeys, rowStart, rowCount, codes, 0);
        coder.computeCodes(oldKeys, oldKeyStart, oldKeyCount, codes, rowCount);
        hasHashedCodes = !coder.areAllExact(codes, getProbeCount());
    }

    /** Ends the slice after its first rows and old keys. Probe indexes of old keys are invalid afterwards. */
    void shortenSlice(int sliceRowCount, int sliceKeyCount) {
        rowCount = sliceRowCount;
        oldKeyCount = sliceKeyCount;
    }

    /** Sets the array for the codes of later slices, which can run on another thread. */
    void setCodes(long[] newCodes) {
        codes = newCodes;
    }

    public long[] getCodes() {
        return codes;
    }

    public int getProbeCount() {
        return rowCount + oldKeyCount;
    }

    int getRowStart() {
        return rowStart;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns {@code prefetched} if it has the results of these changes, and otherwise null. */
    @Nullable
    PrefetchedRows selectOwnRows(@Nullable PrefetchedRows prefetched) {
        return prefetched != null && prefetched.belongsTo(changes, coder) ? prefetched : null;
    }

    /** Returns a probe's position in {@link PrefetchedRows}. */
    int getPosition(int probeIndex) {
        return getKeyIndex(probeIndex)
                + (probeIndex < rowCount ? 0 : changes.rows().rowCount());
    }

    /** Returns whether the probe's change updates or deletes a row with its key. */
    boolean expectsRow(int probeIndex) {
        return probeIndex >= rowCount || rowOperations[rowStart + probeIndex] == Operation.UPDATE;
    }

    @Override
    public void encodeKey(int probeIndex, InlineKey target) {
        coder.encodeKey(codes[probeIndex], getKeys(probeIndex), getKeyIndex(probeIndex), target);
    }

    public boolean isExact(int probeIndex) {
        return !hasHashedCodes || coder.isExact(codes[probeIndex]);
    }

    /** Returns whether a probe of the slice is not exact. */
    boolean hasHashedCodes() {
        return hasHashedCodes;
    }

    boolean matchesStoredKey(int probeIndex, ColumnVector[] storedKeys, int index) {
        return KeyCoder.hasEqualKeys(storedKeys, index, getKeys(probeIndex), getKeyIndex(probeIndex));
    }

    boolean matchesProbe(int probeIndex, int otherIndex) {
        return KeyCoder.hasEqualKeys(
                getKeys(probeIndex), getKeyIndex(probeIndex), getKeys(otherIndex), getKeyIndex(otherIndex));
    }

    private ColumnVector[] getKeys(int probeIndex) {
        return probeIndex < rowCount ? rowKeys : oldKeys;
    }

    private int getKeyIndex(int probeIndex) {
        return probeIndex < rowCount ? rowStart + probeIndex : oldKeyStart + probeIndex - rowCount;
    }
}
