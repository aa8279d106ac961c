package io.livemirror.storage.snapshot;

import io.livemirror.storage.TableSet;
import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.rowgroup.FlushedBuffer;
import io.livemirror.storage.rowgroup.RowData;
import io.livemirror.storage.rowgroup.RowGroup;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** The row groups and index runs that have been replaced, until no pin has a version that includes them. */
public final class RetiredParts {
    /** A checkpoint of many tables, or a truncation, retires thousands of row groups at once. */
    private static final int MAX_FREED_GROUP_COUNT = 64;

    private final Queue<RowGroup> releasedGroups = new ConcurrentLinkedQueue<>();
    private final Queue<RetiredGroup> groups = new ConcurrentLinkedQueue<>();
    private final Queue<RetiredRun> runs = new ConcurrentLinkedQueue<>();

    /** A row group that versions before {@code endVersionNumber} include. */
    public record RetiredGroup(int tableId, RowGroup group, long endVersionNumber, long retiredNanos) {}

    private record RetiredRun(int tableId, IndexRun run, long endVersionNumber) {}

    public synchronized void retireGroup(int tableId, RowGroup group, long endVersionNumber, long nowNanos) {
        groups.add(new RetiredGroup(tableId, group, endVersionNumber, nowNanos));
    }

    public synchronized void retireRun(int tableId, IndexRun run, long endVersionNumber) {
        runs.add(new RetiredRun(tableId, run, endVersionNumber));
    }

    public List<RetiredGroup> listGroups() {
        return List.copyOf(groups);
    }

    /** The pins are read under the lock, so that they are at least as recent as every retired part. */
    synchronized void releaseUnpinned(Supplier<PinSet> pinSupplier) {
        if (groups.isEmpty() && runs.isEmpty()) {
            return;
        }
        PinSet pins = pinSupplier.get();
        for (var iterator = groups.iterator(); iterator.hasNext(); ) {
            RetiredGroup retired = iterator.next();
            if (!retired.group.isReserved()
                    && !pins.hasPinInVersions(
                            retired.tableId, retired.group.getFirstVersionNumber(), retired.endVersionNumber)) {
                iterator.remove();
                releasedGroups.add(retired.group);
            }
        }
        for (var iterator = runs.iterator(); iterator.hasNext(); ) {
            RetiredRun retired = iterator.next();
            if (!pins.hasPinInVersions(
                    retired.tableId, retired.run.getFirstVersionNumber(), retired.endVersionNumber)) {
                iterator.remove();
                retired.run.close();
            }
        }
    }

    /** Frees some of the row groups that no pin can read, and returns whether more remain. */
    public boolean freeReleasedGroups() {
        for (int count = 0; count < MAX_FREED_GROUP_COUNT; count++) {
            RowGroup group = releasedGroups.poll();
            if (group == null) {
                return false;
            }
            group.releaseResources();
        }
        return true;
    }

    /** Gives {@code copy} to {@code group} unless that has been released, and returns whether it has. Thread-safe. */
    public synchronized boolean tryReplaceData(RowGroup group, RowData copy) {
        boolean isRetained = groups.stream().anyMatch(retired -> retired.group.equals(group));
        if (isRetained) {
            group.replaceData(copy);
        }
        return isRetained;
    }

    void collectRetainedParts(long versionNumber, TableSet tables, Map<Object, Long> bytesByPart) {
        for (RetiredGroup retired : groups) {
            if (tables.containsTable(retired.tableId)
                    && retired.group.getFirstVersionNumber() <= versionNumber
                    && versionNumber < retired.endVersionNumber) {
                RowData data = retired.group.getData();
                bytesByPart.put(data, data.getByteSize());
                if (data instanceof FlushedBuffer buffer
                        && buffer.getSuccessor().isRetired()) {
                    RowData file = buffer.getSuccessor().getData();
                    bytesByPart.put(file, file.getByteSize());
                }
            }
        }
        for (RetiredRun retired : runs) {
            if (tables.containsTable(retired.tableId)
                    && retired.run.getFirstVersionNumber() <= versionNumber
                    && versionNumber < retired.endVersionNumber) {
                bytesByPart.put(retired.run, retired.run.getByteSize());
            }
        }
    }
}
