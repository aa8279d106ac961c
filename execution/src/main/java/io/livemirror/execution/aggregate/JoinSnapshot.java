package io.livemirror.execution.aggregate;

import io.livemirror.execution.scan.PinnedSource;
import io.livemirror.storage.TableHistory;
import io.livemirror.storage.history.HistorySnapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One source at one snapshot, for the tables of a {@link JoinAggregate}.
 *
 * @param histories one for each table
 */
record JoinSnapshot(PinnedSource source, List<TableHistory> histories, Position position) {
    /** Row ids are comparable while these are equal, which a truncation, a load and a restore end. */
    record Lineage(long historyId, long floorRowId) {}

    /** Identifies the visible rows: those below their table's end that were not deleted at or before {@code timestamp}. */
    record Position(List<Lineage> lineages, long timestamp, long firstEndRowId, long lastEndRowId) {
        long getEndRowId(int tableIndex) {
            return tableIndex == 0 ? firstEndRowId : lastEndRowId;
        }

        boolean isAfter(Position other) {
            return timestamp > other.timestamp
                    || firstEndRowId > other.firstEndRowId
                    || lastEndRowId > other.lastEndRowId;
        }

        /** Returns whether rows were only inserted and deleted between the two positions. */
        boolean isComparable(Position other) {
            return lineages.equals(other.lineages) && !(isAfter(other) && other.isAfter(this));
        }

        long countInsertedRows(Position other) {
            return Math.abs(firstEndRowId - other.firstEndRowId) + Math.abs(lastEndRowId - other.lastEndRowId);
        }
    }

    /** Returns null if the source has never written one of the tables, so that the join has no rows. */
    static @Nullable JoinSnapshot tryCreate(PinnedSource source, List<JoinInput> inputs) {
        List<TableHistory> histories = new ArrayList<>();
        List<Lineage> lineages = new ArrayList<>();
        for (JoinInput input : inputs) {
            TableHistory history = source.pin().findHistory(input.scan().table().id());
            if (history == null) {
                return null;
            }
            histories.add(history);
            lineages.add(new Lineage(history.getId(), history.getFloorRowId()));
        }
        long lastEndRowId = histories.size() == 1 ? 0 : histories.getLast().getEndRowId();
        return new JoinSnapshot(
                source,
                histories,
                new Position(
                        lineages,
                        source.pin().getTimestamp(),
                        histories.getFirst().getEndRowId(),
                        lastEndRowId));
    }

    long estimateStoredRowCount() {
        return histories.stream()
                .mapToLong(TableHistory::estimateStoredRowCount)
                .sum();
    }

    void requestRetention(Object owner, long timestamp) {
        histories.forEach(history -> history.requestRetention(owner, timestamp));
    }

    /** Returns the rows that were deleted between {@code other} and this snapshot, or -1 if storage no longer has their list. */
    long countDeletedRows(Position other) {
        long[] rowCount = {0};
        HistorySnapshot.EntryConsumer counter = new HistorySnapshot.EntryConsumer() {
            @Override
            public void acceptEntry(long timestamp, long rowId) {
                rowCount[0]++;
            }

            @Override
            public void acceptRange(long[] entries, int fromIndex, int toIndex) {
                rowCount[0] += Math.max(0, toIndex - fromIndex);
            }
        };
        long after = Math.min(other.timestamp, position.timestamp);
        long through = Math.max(other.timestamp, position.timestamp);
        return after == through
                        || histories.stream().allMatch(history -> history.tryVisitDeletions(after, through, counter))
                ? rowCount[0]
                : -1;
    }
}
