package io.livemirror.storage.maintenance;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.PinSet;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;

/** Chooses the consecutive row groups of one table that become one file. It is used for one decision. */
public final class FilePlanner {
    static final long MAX_FILE_BYTES = 64 << 20;
    /** The writer holds one block on the heap. */
    private static final long MAX_BLOCK_BYTES = 16 << 20;
    /** A flush takes preceding files along while they keep at most this fraction of a write buffer's rows. */
    private static final int SMALL_FILE_DIVISOR = 8;
    /** What a file costs scans and the node's bookkeeping, in dead rows, as a fraction of the largest file. */
    private static final int FILE_COST_DIVISOR = 24;

    /** A file whose rows are being deleted costs at most this fraction of its table's rows. */
    private static final int TABLE_COST_DIVISOR = 128;

    /** A file costs scans the same however wide its rows are, but copying it does not. Above this size, its cost in rows shrinks. */
    private static final int NARROW_ROW_BYTES = 64;

    private static final int MAX_MERGED_FILE_COUNT = 16;
    /** Files are rewritten at a loss while over this fraction of their rows is dead, which is 1.4 times the live rows. */
    private static final double MAX_DEAD_FRACTION = 0.285;

    /** A row is young until its table has assigned the row ids of this many full files after it, or as many as it has rows. */
    private static final int YOUNG_FILE_COUNT = 8;

    /** Rewriting this fraction of a write buffer's rows costs about as much as writing a file at all. */
    private static final int TINY_FILE_DIVISOR = 128;

    /** A rewrite frees no row or file that a pin still reads, so removing one counts only this much. */
    private static final double PINNED_ROW_WEIGHT = 0.1;

    /** Pins defer no rewrite once this fraction of a table's rows is dead, which keeps scans within 1.5 times the live rows. */
    private static final double MAX_DEFERRED_FRACTION = 0.32;

    /** Nor do they once a table has this many more row groups than files of a third of the largest size would make. */
    private static final int MAX_DEFERRED_FILE_COUNT = 64;

    /**
     * With old pins from this many intervals, each generation of rewritten files would be kept for another one. So they defer longer, at
     * the cost of scans; see journal/decisions/pin-retention.md.
     */
    private static final int MIN_STAGGERED_PIN_COUNT = 3;

    /** Younger pins are mostly scans, which would prolong each other by deferring rewrites. */
    private static final long MIN_STAGGERED_PIN_AGE_MICROS = TimeUnit.SECONDS.toMicros(30);

    /** If all are older, none is expected to pin a rewritten file. */
    private static final long MAX_STAGGERED_PIN_AGE_MICROS = TimeUnit.MINUTES.toMicros(3);

    private static final long PIN_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(10);

    /** The limit under staggered pins, which keeps scans within 2.5 times the live rows. */
    private static final double MAX_STAGGERED_FRACTION = 0.6;

    /** It adds at most the dead rows of this many full files to a scan of any table. */
    private static final int MAX_STAGGERED_FILE_COUNT = 8;

    private final TableStore table;
    private final RowGroupList groups;
    private final StorageConfiguration configuration;
    private final long horizon;
    private final long maxFileBytes;
    private final Int2ObjectHashMap<Input> inputsByIndex = new Int2ObjectHashMap<>();

    /** A row group, with what a file written now would keep of it. */
    private record Input(RowGroup group, int keptRowCount, long keptBytes, boolean isAvailable) {}

    public FilePlanner(TableStore table, StorageConfiguration configuration, long horizon) {
        this(table, configuration, horizon, MAX_FILE_BYTES);
    }

    private FilePlanner(TableStore table, StorageConfiguration configuration, long horizon, long maxFileBytes) {
        this.maxFileBytes = maxFileBytes;
        this.table = table;
        this.configuration = configuration;
        this.horizon = horizon;
        groups = table.getVersion().groups();
    }

    /** Plans files at the horizon. A local file stays small, so that its upload needs little of a disk that it has filled. */
    public static FilePlanner createPlanner(SourceContext context, TableStore table, boolean isLocal) {
        long diskBytes = context.objects().getSpillSpace().getAvailableBytes(DiskSpace.Use.UPLOADS);
        long maxBytes = isLocal ? MAX_BLOCK_BYTES : Math.clamp(diskBytes / 2, MAX_BLOCK_BYTES, MAX_FILE_BYTES);
        return new FilePlanner(
                table, context.configuration(), context.snapshots().getHorizon(), maxBytes);
    }

    private Input getInput(int index) {
        Input input = inputsByIndex.get(index);
        if (input == null) {
            RowGroup group = groups.getGroup(index);
            int keptRowCount = group.countUndeletedRows(horizon);
            long keptBytes = group.estimateBytes(keptRowCount);
            input = new Input(group, keptRowCount, keptBytes, table.isSealed(group) && !group.isReserved());
            inputsByIndex.put(index, input);
        }
        return input;
    }

    private List<RowGroup> listGroups(int start, int end) {
        List<RowGroup> selected = new ArrayList<>(end - start);
        for (int index = start; index < end; index++) {
            selected.add(groups.getGroup(index));
        }
        return selected;
    }

    /** Divides the sealed, unreserved ones of the ordered row groups {@code pending} into the inputs of files. */
    public List<List<RowGroup>> planFlushes(List<RowGroup> pending) {
        return planFlushes(pending, Integer.MAX_VALUE);
    }

    /** Returns the first {@code maxPlanCount} results of {@link #planFlushes(List)}. */
    public List<List<RowGroup>> planFlushes(List<RowGroup> pending, int maxPlanCount) {
        List<List<RowGroup>> plans = new ArrayList<>();
        int previousEnd = 0;
        for (int position = 0; position < pending.size() && plans.size() < maxPlanCount; ) {
            int index = groups.findIndex(pending.get(position++));
            if (!getInput(index).isAvailable) {
                continue;
            }
            Range range = new Range(findSmallFilesStart(previousEnd, index));
            while (range.end <= index) {
                range.addNextGroup();
            }
            while (position < pending.size()
                    && groups.getGroup(range.end).equals(pending.get(position))
                    && range.canAddNextGroup()) {
                range.addNextGroup();
                position++;
            }
            plans.add(listGroups(range.start, range.end));
            previousEnd = range.end;
        }
        return plans;
    }

    /**
     * Keeps a small, hot table in one file, and a slowly growing one free of a tiny file per checkpoint. Any larger file is
     * taken along only if the changes since are half its size, so that the rows written follow the changes.
     */
    private int findSmallFilesStart(int minIndex, int flushedIndex) {
        int start = flushedIndex;
        long remainingRowCount = configuration.maxBufferRowCount() / SMALL_FILE_DIVISOR;
        long remainingBytes = MAX_FILE_BYTES / SMALL_FILE_DIVISOR / SMALL_FILE_DIVISOR;
        long newerRowCount = groups.getGroup(flushedIndex).getStoredRowCount();
        while (start > Math.max(minIndex, flushedIndex - MAX_MERGED_FILE_COUNT) && !mustStartFile(start)) {
            Input previous = getInput(start - 1);
            remainingRowCount -= previous.keptRowCount;
            remainingBytes -= previous.keptBytes;
            long maxRowCount = Math.max(configuration.maxBufferRowCount() / TINY_FILE_DIVISOR, 2 * newerRowCount);
            if (remainingRowCount < 0
                    || remainingBytes < 0
                    || previous.keptRowCount > maxRowCount
                    || !previous.isAvailable
                    || table.isDamaged(previous.group)) {
                break;
            }
            newerRowCount += previous.group.getStoredRowCount();
            start--;
        }
        return start;
    }

    /** {@code deadRowCount} is the number of rows in the table's uploaded files that are deleted at the horizon. */
    RewriteSearch startRewriteSearch(long deadRowCount, Supplier<PinSet> tablePins, Predicate<RowGroup> isCandidate) {
        boolean hasTooManyDeadRows = deadRowCount
                > MAX_DEAD_FRACTION * table.getTracker().getTotals().uploadedRowCount();
        long rowCount = table.getTracker().getTotals().uploadedRowCount();
        double deferredRowCount = deadRowCount - MAX_DEFERRED_FRACTION * rowCount;
        double maxStaggeredRowCount = Math.min(
                (MAX_STAGGERED_FRACTION - MAX_DEFERRED_FRACTION) * rowCount,
                (double) MAX_STAGGERED_FILE_COUNT * configuration.maxFileRowCount());
        boolean mayDefer = groups.getSize() <= MAX_DEFERRED_FILE_COUNT + 3 * rowCount / configuration.maxFileRowCount()
                && (deferredRowCount <= 0
                        || (deferredRowCount <= maxStaggeredRowCount && hasStaggeredPins(tablePins.get())));
        return new RewriteSearch(hasTooManyDeadRows, mayDefer ? PINNED_ROW_WEIGHT : 1, isCandidate);
    }

    private boolean hasStaggeredPins(PinSet pins) {
        return Arrays.stream(pins.listTimestamps(horizon - MIN_STAGGERED_PIN_AGE_MICROS, 0, Long.MAX_VALUE))
                        .filter(timestamp -> timestamp > horizon - MAX_STAGGERED_PIN_AGE_MICROS)
                        .map(timestamp -> timestamp / PIN_INTERVAL_MICROS)
                        .distinct()
                        .count()
                >= MIN_STAGGERED_PIN_COUNT;
    }

    /**
     * Finds the files whose rewrite removes the most dead rows and files per copied row. A rewrite must remove as much as
     * it copies, and more if its rows are young. While the table has too many dead rows, the table's own ratio is enough.
     */
    final class RewriteSearch {
        private final Predicate<RowGroup> isCandidate;
        private final boolean hasTooManyDeadRows;
        private final double pinnedRowWeight;
        private double bestScore;
        private int bestStart;
        private int bestEnd;

        private RewriteSearch(boolean hasTooManyDeadRows, double pinnedRowWeight, Predicate<RowGroup> isCandidate) {
            this.isCandidate = isCandidate;
            this.pinnedRowWeight = pinnedRowWeight;
            this.hasTooManyDeadRows = hasTooManyDeadRows;
        }

        /** Examines the ranges of files that start from {@code fromIndex} to {@code toIndex}, exclusive. */
        void examineRanges(int fromIndex, int toIndex) {
            int candidateEnd = fromIndex;
            for (int start = fromIndex; start < toIndex; start++) {
                candidateEnd = Math.max(candidateEnd, start);
                while (candidateEnd < Math.min(groups.getSize(), start + MAX_MERGED_FILE_COUNT)
                        && isRewritable(getInput(candidateEnd))) {
                    candidateEnd++;
                }
                Range range = new Range(start);
                while (range.end < candidateEnd && (range.end == start || range.canAddNextGroup())) {
                    range.addNextGroup();
                    double ratio = range.computeRatio(pinnedRowWeight);
                    double score = ratio * range.computeAgeWeight();
                    boolean isEligible =
                            hasTooManyDeadRows ? ratio > MAX_DEAD_FRACTION / (1 - MAX_DEAD_FRACTION) : score > 1;
                    if (isEligible && score > bestScore) {
                        bestScore = score;
                        bestStart = start;
                        bestEnd = range.end;
                    }
                }
            }
        }

        private boolean isRewritable(Input input) {
            return input.isAvailable && isCandidate.test(input.group) && !table.isDamaged(input.group);
        }

        boolean hasBestBefore(int index) {
            return bestStart < Math.min(bestEnd, index);
        }

        List<RowGroup> listBestFiles() {
            return listGroups(bestStart, bestEnd);
        }
    }

    /** Consecutive row groups that would become one file. */
    private final class Range {
        final int start;
        int end;
        private long keptRowCount;
        private long keptBytes;
        private long deadRowCount;
        private long pinnedRowCount;
        private int largestKeptRowCount;

        Range(int start) {
            this.start = start;
            end = start;
        }

        boolean canAddNextGroup() {
            Input next = getInput(end);
            long rowCount = keptRowCount + next.keptRowCount;
            long maxBytes = Math.clamp(
                    MAX_BLOCK_BYTES * rowCount / EncodedColumn.BLOCK_ROW_COUNT, MAX_BLOCK_BYTES, maxFileBytes);
            return rowCount <= configuration.maxFileRowCount()
                    && keptBytes + next.keptBytes <= maxBytes
                    && next.isAvailable
                    && !mustStartFile(end);
        }

        void addNextGroup() {
            Input next = getInput(end++);
            keptRowCount += next.keptRowCount;
            keptBytes += next.keptBytes;
            deadRowCount += next.group.getStoredRowCount() - next.keptRowCount;
            pinnedRowCount += next.group.getChain().getCollapsedRowCount();
            largestKeptRowCount = Math.max(largestKeptRowCount, next.keptRowCount);
        }

        /** Young rows are the likeliest to be deleted, so waiting saves more of their copy. Copying a few rows costs little anyway. */
        double computeAgeWeight() {
            if (keptRowCount <= configuration.maxBufferRowCount()) {
                return 1;
            }
            long middleRowId = (groups.getGroup(start).getFirstRowId()
                            + groups.getGroup(end - 1).getEndRowId())
                    / 2;
            double youngRowCount = Math.clamp(
                    table.getTracker().getTotals().uploadedRowCount(),
                    1,
                    (long) YOUNG_FILE_COUNT * configuration.maxFileRowCount());
            return Math.sqrt(Math.min(1, (table.getNextRowId() - middleRowId) / youngRowCount));
        }

        /** Returns the dead rows and the cost of the files that a rewrite removes, per row that it copies. */
        double computeRatio(double pinnedRowWeight) {
            long narrowFileCost = configuration.maxFileRowCount() / FILE_COST_DIVISOR;
            if (deadRowCount > keptRowCount / 8) {
                // These files will be rewritten anyway. In a small table, the merge would decide when, and copy rows
                // that die soon.
                long tableRowCount = table.getTracker().getTotals().uploadedRowCount();
                narrowFileCost = Math.clamp(tableRowCount / TABLE_COST_DIVISOR, narrowFileCost / 4, narrowFileCost);
            }
            // The size of a file of less than a block is mostly its metadata.
            long rowBytes = keptBytes / Math.max(keptRowCount, (long) (end - start) * EncodedColumn.BLOCK_ROW_COUNT);
            long fileCost = narrowFileCost * NARROW_ROW_BYTES / Math.max(NARROW_ROW_BYTES, rowBytes);
            // Merging counts only if the result is thrice its largest input, so a row is merged a few times at most.
            long mergeBenefit = 3L * largestKeptRowCount <= keptRowCount ? (long) (end - start - 1) * fileCost : 0;
            return (deadRowCount
                            - (1 - pinnedRowWeight) * pinnedRowCount
                            + (pinnedRowCount > 0 ? pinnedRowWeight : 1) * mergeBenefit)
                    / (keptRowCount + fileCost / 8 + 1);
        }
    }

    private boolean mustStartFile(int index) {
        RowGroup previous = groups.getGroup(index - 1);
        RowGroup group = groups.getGroup(index);
        return startsEpoch(index)
                || (group.getData().getSchemaVersion() != previous.getData().getSchemaVersion()
                        && (table.mustKeepSchema(previous) || table.mustKeepSchema(group)));
    }

    /** Returns whether a truncation separates the row group at {@code index} from the previous one. */
    private boolean startsEpoch(int index) {
        return table.getVersion().findNextFloor(groups.getGroup(index - 1).getFirstRowId())
                <= groups.getGroup(index).getFirstRowId();
    }
}
