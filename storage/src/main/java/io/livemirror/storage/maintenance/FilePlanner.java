package io.livemirror.storage.maintenance;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableEpoch;
import io.livemirror.storage.table.TableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Chooses the consecutive row groups of one table that become one file. It is used for one decision. */
public final class FilePlanner {
    private static final long MAX_FILE_BYTES = 64 << 20;
    /** The writer holds one block on the heap. */
    private static final long MAX_BLOCK_BYTES = 16 << 20;
    /** A flush takes preceding files along while they keep at most this fraction of a write buffer's rows. */
    private static final int SMALL_FILE_DIVISOR = 8;
    /** What a file costs scans and the node's bookkeeping, in dead rows, as a fraction of the largest file. */
    private static final int FILE_COST_DIVISOR = 24;

    private static final int MAX_MERGED_FILE_COUNT = 16;
    /** Files are rewritten at a loss while over this fraction of their rows is dead, which is 1.4 times the live rows. */
    private static final double MAX_DEAD_FRACTION = 0.285;

    private final TableStore table;
    private final List<RowGroup> groups;
    private final StorageConfiguration configuration;
    /** For each row group, the rows that a file written now would keep. */
    private final int[] keptRowCounts;

    public FilePlanner(TableStore table, StorageConfiguration configuration, long horizon) {
        this.table = table;
        this.configuration = configuration;
        groups = table.getGroups();
        keptRowCounts = groups.stream()
                .mapToInt(group -> group.countUndeletedRows(horizon))
                .toArray();
    }

    /** Divides the sealed, unreserved row groups that {@code needsFlush} selects into the inputs of files. */
    public List<List<RowGroup>> planFlushes(Predicate<RowGroup> needsFlush) {
        List<List<RowGroup>> plans = new ArrayList<>();
        int previousEnd = 0;
        for (int index = 0; index < groups.size(); index = Math.max(index + 1, previousEnd)) {
            if (isAvailable(index) && needsFlush.test(groups.get(index))) {
                int start = findSmallFilesStart(previousEnd, index);
                int end = index + 1;
                while (end < groups.size() && needsFlush.test(groups.get(end)) && canExtend(start, end)) {
                    end++;
                }
                plans.add(groups.subList(start, end));
                previousEnd = end;
            }
        }
        return plans;
    }

    /** Keeps a small, hot table in one file, and a slowly growing one free of a tiny file per checkpoint. */
    private int findSmallFilesStart(int minIndex, int flushedIndex) {
        int start = flushedIndex;
        long remainingRowCount = configuration.maxBufferRowCount() / SMALL_FILE_DIVISOR;
        long remainingBytes = MAX_FILE_BYTES / SMALL_FILE_DIVISOR / SMALL_FILE_DIVISOR;
        while (start > minIndex
                && isAvailable(start - 1)
                && !table.isDamaged(groups.get(start - 1))
                && !startsEpoch(start)) {
            remainingRowCount -= keptRowCounts[start - 1];
            remainingBytes -= estimateKeptBytes(start - 1);
            if (remainingRowCount < 0 || remainingBytes < 0) {
                break;
            }
            start--;
        }
        return start;
    }

    /**
     * Returns the files whose rewrite removes the most dead rows and files per copied row, or none. A rewrite must remove
     * as much as it copies, unless the table has too many dead rows.
     */
    List<RowGroup> planRewrite(Predicate<RowGroup> isCandidate) {
        int fileCost = configuration.maxFileRowCount() / FILE_COST_DIVISOR;
        double bestRatio = hasTooManyDeadRows() ? MAX_DEAD_FRACTION / (1 - MAX_DEAD_FRACTION) : 1;
        List<RowGroup> best = List.of();
        for (int start = 0; start < groups.size(); start++) {
            long keptCount = 0;
            long deadCount = 0;
            int largestKeptCount = 0;
            for (int end = start; end < Math.min(groups.size(), start + MAX_MERGED_FILE_COUNT); end++) {
                if (!isCandidate.test(groups.get(end))
                        || table.isDamaged(groups.get(end))
                        || !(end == start ? isAvailable(end) : canExtend(start, end))) {
                    break;
                }
                keptCount += keptRowCounts[end];
                deadCount += groups.get(end).getStoredRowCount() - keptRowCounts[end];
                largestKeptCount = Math.max(largestKeptCount, keptRowCounts[end]);
                // Merging counts only if the result is thrice its largest input, so a row is merged a few times at
                // most.
                long mergeBenefit = 3L * largestKeptCount <= keptCount ? (long) (end - start) * fileCost : 0;
                double ratio = (double) (deadCount + mergeBenefit) / (keptCount + fileCost / 8 + 1);
                if (ratio > bestRatio) {
                    bestRatio = ratio;
                    best = groups.subList(start, end + 1);
                }
            }
        }
        return best;
    }

    private boolean hasTooManyDeadRows() {
        long storedCount = 0;
        long keptCount = 0;
        for (int index = 0; index < groups.size(); index++) {
            if (!groups.get(index).isInMemory()) {
                storedCount += groups.get(index).getStoredRowCount();
                keptCount += keptRowCounts[index];
            }
        }
        return storedCount - keptCount > MAX_DEAD_FRACTION * storedCount;
    }

    private boolean isAvailable(int index) {
        return table.isSealed(groups.get(index)) && !groups.get(index).isReserved();
    }

    /** Returns whether the row group at {@code index} can join a file of those from {@code start}. */
    private boolean canExtend(int start, int index) {
        long rowCount = 0;
        long byteCount = 0;
        for (int included = start; included <= index; included++) {
            rowCount += keptRowCounts[included];
            byteCount += estimateKeptBytes(included);
        }
        return rowCount <= configuration.maxFileRowCount()
                && byteCount
                        <= Math.clamp(
                                MAX_BLOCK_BYTES * rowCount / EncodedColumn.BLOCK_ROW_COUNT,
                                MAX_BLOCK_BYTES,
                                MAX_FILE_BYTES)
                && isAvailable(index)
                && !startsEpoch(index);
    }

    private long estimateKeptBytes(int index) {
        RowGroup group = groups.get(index);
        return group.getData().getByteSize()
                * keptRowCounts[index]
                / Math.max(1, group.getData().getRowCount());
    }

    /** Returns whether a truncation separates the row group at {@code index} from the previous one. */
    private boolean startsEpoch(int index) {
        for (TableEpoch epoch : table.getVersion().epochs()) {
            if (epoch.floorRowId() > groups.get(index - 1).getFirstRowId()
                    && epoch.floorRowId() <= groups.get(index).getFirstRowId()) {
                return true;
            }
        }
        return false;
    }
}
