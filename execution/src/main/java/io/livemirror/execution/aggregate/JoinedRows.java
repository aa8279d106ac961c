package io.livemirror.execution.aggregate;

import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.KeyComparisons;
import io.livemirror.core.vector.Vectors;
import io.livemirror.execution.aggregate.JoinSnapshot.Position;
import io.livemirror.storage.TableHistory;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a join, or of a single table, as indexes into the rows of each table.
 *
 * @param rowIndexes one array for each of {@code tables}, all of one length
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record JoinedRows(List<ChangedRows> tables, int[][] rowIndexes) {
    static JoinedRows ofTable(ChangedRows rows) {
        return new JoinedRows(List.of(rows), new int[][] {Vectors.createRange(0, rows.rowIds.length)});
    }

    /** Returns all pairs with equal keys, or null if the keys cannot be read or there are over {@code maxCount} pairs. */
    static @Nullable JoinedRows tryJoin(List<ChangedRows> tables, List<TableHistory> histories, int maxCount) {
        ColumnVector[] firstKeys = tables.getFirst().tryReadKeys(histories.getFirst());
        ColumnVector[] lastKeys = tables.getLast().tryReadKeys(histories.getLast());
        if (firstKeys == null || lastKeys == null) {
            return null;
        }
        long[] firstHashes = KeyedTable.hashKeys(firstKeys, tables.getFirst().rowIds.length);
        long[] lastHashes = KeyedTable.hashKeys(lastKeys, tables.getLast().rowIds.length);
        // Each bucket is a linked list of row indexes plus one.
        int[] heads = new int[4 * Integer.highestOneBit(lastHashes.length + 1)];
        int[] nextRows = new int[lastHashes.length];
        for (int row = 0; row < lastHashes.length; row++) {
            if (lastHashes[row] != 0) {
                int bucket = (int) lastHashes[row] & (heads.length - 1);
                nextRows[row] = heads[bucket];
                heads[bucket] = row + 1;
            }
        }
        int[] firstRows = new int[firstHashes.length + 1];
        int[] lastRows = new int[firstRows.length];
        int count = 0;
        for (int row = 0; row < firstHashes.length; row++) {
            long hash = firstHashes[row];
            for (int match = heads[(int) hash & (heads.length - 1)] - 1; match >= 0; match = nextRows[match] - 1) {
                if (lastHashes[match] != hash || !KeyComparisons.areRowsEqual(firstKeys, row, lastKeys, match)) {
                    continue;
                }
                if (count == maxCount) {
                    return null;
                } else if (count == firstRows.length) {
                    firstRows = Arrays.copyOf(firstRows, 2 * count);
                    lastRows = Arrays.copyOf(lastRows, 2 * count);
                }
                firstRows[count] = row;
                lastRows[count++] = match;
            }
        }
        return new JoinedRows(tables, new int[][] {Arrays.copyOf(firstRows, count), Arrays.copyOf(lastRows, count)});
    }

    int getRowCount() {
        return rowIndexes[0].length;
    }

    /** Returns the rows that are visible at {@code visible}, but not at {@code hidden}. */
    JoinedRows selectDifference(Position visible, Position hidden) {
        int[] selection = new int[getRowCount()];
        int count = 0;
        for (int row = 0; row < selection.length; row++) {
            selection[count] = row;
            count += isVisible(row, visible) && !isVisible(row, hidden) ? 1 : 0;
        }
        return selectRows(selection, count);
    }

    private boolean isVisible(int row, Position position) {
        return tables.getFirst().isVisible(rowIndexes[0][row], position.timestamp(), position.firstEndRowId())
                && (rowIndexes.length == 1
                        || tables.getLast()
                                .isVisible(rowIndexes[1][row], position.timestamp(), position.lastEndRowId()));
    }

    JoinedRows selectRows(int[] selection, int count) {
        int[][] selected = new int[rowIndexes.length][count];
        for (int table = 0; table < selected.length; table++) {
            for (int index = 0; index < count; index++) {
                selected[table][index] = rowIndexes[table][selection[index]];
            }
        }
        return new JoinedRows(tables, selected);
    }

    JoinedRows selectRange(int start, int end) {
        if (start == 0 && end == getRowCount()) {
            return this;
        }
        return selectRows(Vectors.createRange(start, end - start), end - start);
    }
}
