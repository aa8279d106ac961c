package io.livemirror.storage.table;

import io.livemirror.storage.snapshot.TableEpoch;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The epochs of a table version. Immutable and never empty. A successor shares the array, because each truncation adds an
 * epoch, and none expires while the horizon stands still. Only the replay thread creates successors.
 */
final class EpochList extends AbstractList<TableEpoch> implements RandomAccess {
    /** The elements from {@link #lastIndex} on are null or belong to other versions. */
    private final @Nullable TableEpoch[] earlierEpochs;

    private final int lastIndex;
    private final TableEpoch lastEpoch;

    private EpochList(@Nullable TableEpoch[] earlierEpochs, int lastIndex, TableEpoch lastEpoch) {
        this.earlierEpochs = earlierEpochs;
        this.lastIndex = lastIndex;
        this.lastEpoch = lastEpoch;
    }

    static EpochList copyEpochs(List<TableEpoch> epochs) {
        int lastIndex = epochs.size() - 1;
        return epochs instanceof EpochList list
                ? list
                : new EpochList(epochs.subList(0, lastIndex).toArray(TableEpoch[]::new), lastIndex, epochs.getLast());
    }

    /** Returns a list that ends with {@code epoch}, which replaces a last one with the same timestamp and floor. Both are omitted if that leaves the table as the epoch before them has it. */
    EpochList appendEpoch(TableEpoch epoch) {
        if (lastEpoch.timestamp() == epoch.timestamp() && lastEpoch.floorRowId() == epoch.floorRowId()) {
            return lastIndex > 0 && epoch.hasSameState(get(lastIndex - 1))
                    ? new EpochList(earlierEpochs, lastIndex - 1, get(lastIndex - 1))
                    : new EpochList(earlierEpochs, lastIndex, epoch);
        }
        @Nullable TableEpoch[] target = earlierEpochs;
        if (lastIndex == target.length || (target[lastIndex] != null && !lastEpoch.equals(target[lastIndex]))) {
            target = new TableEpoch[2 * lastIndex + 1];
            System.arraycopy(earlierEpochs, 0, target, 0, lastIndex);
        }
        target[lastIndex] = lastEpoch;
        return new EpochList(target, lastIndex + 1, epoch);
    }

    @Override
    public TableEpoch get(int index) {
        return index == lastIndex
                ? lastEpoch
                : Objects.requireNonNull(earlierEpochs[Objects.checkIndex(index, lastIndex)]);
    }

    @Override
    public int size() {
        return lastIndex + 1;
    }
}
