package io.livemirror.execution.scan;

import io.livemirror.storage.RowGroupLocation;
import io.livemirror.storage.RowGroupReader;
import io.livemirror.storage.RowGroupView;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A subset of the rows of a source. Stripe {@code n} has the {@code rowIdCount} row ids from {@code n * rowIdCount}, and
 * belongs to slot {@code n % SLOT_COUNT}. Replicas agree on row ids but not on files, so only this division reads each row once.
 *
 * @param slotMask has a bit for each selected slot
 * @param tableId the only table that is divided, or {@link #ALL_TABLES}
 */
public record Stripes(long rowIdCount, long slotMask, int tableId) {
    public static final int ALL_TABLES = -1;
    public static final int SLOT_COUNT = Long.SIZE;
    public static final Stripes ALL = new Stripes(Long.MAX_VALUE, -1L, ALL_TABLES);

    public boolean hasAllRows() {
        return slotMask == -1L;
    }

    /** Returns views in which the rows of all other stripes are invisible. */
    List<RowGroupView> selectRowGroups(int viewTableId, List<RowGroupView> views) {
        return hasAllRows() || (tableId != ALL_TABLES && tableId != viewTableId)
                ? views
                : views.stream()
                        .flatMap(view -> Stream.ofNullable(selectRows(view)))
                        .toList();
    }

    private @Nullable RowGroupView selectRows(RowGroupView view) {
        RowGroupLocation location = view.getLocation();
        long lastStripe = (location.endRowId() - 1) / rowIdCount;
        IntArrayList bounds = new IntArrayList();
        int fromRow = 0;
        for (long stripe = location.firstRowId() / rowIdCount; fromRow < view.getRowCount(); ) {
            int toRow = stripe >= lastStripe
                    ? view.getRowCount()
                    : Math.min(view.getRowCount(), view.countRowsBefore((stripe + 1) * rowIdCount));
            if (toRow == fromRow) {
                // A rewritten file can span thousands of stripes of which it has no row.
                stripe = view.getRowIds(new int[] {fromRow})[0] / rowIdCount;
                continue;
            }
            boolean isSelected = ((slotMask >>> (stripe % SLOT_COUNT)) & 1) != 0;
            if (isSelected == (bounds.size() % 2 == 0)) {
                bounds.addInt(fromRow);
            }
            fromRow = toRow;
            stripe++;
        }
        if (bounds.size() == 1 && bounds.getInt(0) == 0) {
            return view;
        }
        return bounds.isEmpty() ? null : new StripedView(view, bounds.toIntArray());
    }

    /** {@code bounds} strictly ascends, and alternates between the start and the end of selected rows. The last end can be absent. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record StripedView(RowGroupView view, int[] bounds) implements RowGroupView {
        @Override
        public int getRowCount() {
            return view.getRowCount();
        }

        @Override
        public int getIndexedRowCount() {
            return view.getIndexedRowCount();
        }

        @Override
        public int findNextRow(int fromRow) {
            int index = Math.abs(Arrays.binarySearch(bounds, fromRow) + 1);
            if (index % 2 == 1) {
                return view.findNextRow(fromRow);
            }
            return index == bounds.length ? Integer.MAX_VALUE : view.findNextRow(bounds[index]);
        }

        @Override
        public void copyVisibility(int firstWordIndex, int wordCount, long[] target) {
            view.copyVisibility(firstWordIndex, wordCount, target);
            int firstRow = firstWordIndex * Long.SIZE;
            int bitCount = wordCount * Long.SIZE;
            for (int index = 0; index <= bounds.length; index += 2) {
                clearBits(
                        target,
                        index == 0 ? 0 : Math.max(0, bounds[index - 1] - firstRow),
                        index == bounds.length ? bitCount : Math.min(bitCount, bounds[index] - firstRow));
            }
        }

        private static void clearBits(long[] words, int fromBit, int toBit) {
            for (int bit = fromBit; bit < toBit; bit = (bit | (Long.SIZE - 1)) + 1) {
                long belowEnd = toBit >>> 6 == bit >>> 6 ? (1L << toBit) - 1 : -1L;
                words[bit >>> 6] &= ~((-1L << bit) & belowEnd);
            }
        }

        @Override
        public RowGroupReader openReader() {
            return view.openReader();
        }

        @Override
        public boolean hasLocation() {
            return view.hasLocation();
        }

        @Override
        public RowGroupLocation getLocation() {
            return view.getLocation();
        }

        @Override
        public long[] getRowIds(int[] rowIndexes) {
            return view.getRowIds(rowIndexes);
        }

        @Override
        public int countRowsBefore(long rowId) {
            return view.countRowsBefore(rowId);
        }
    }
}
