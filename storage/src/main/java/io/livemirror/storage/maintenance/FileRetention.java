package io.livemirror.storage.maintenance;

import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RetiredParts.RetiredGroup;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a store independent of deleted objects. A file in a remote store is read on demand only while the last committed
 * checkpoint keeps its object. Any other file that a table or a pin uses is copied whole to the local disk. If that is
 * too late for a table's file, the store fails, so that it is restored from the newest checkpoint.
 */
public final class FileRetention {
    /** Most pins end sooner. An object in a remote store is deleted at least 30 s after it was replaced. */
    private static final long PINNED_FILE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** A check reads every row group of the source. */
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final MaintenanceContext context;
    private final SourceContext source;
    private final SourceTables tables;
    private final BiPredicate<TableStore, RowGroup> awaitsAdoption;
    private final JobSlot slot;
    private @Nullable GarbageObjects garbage;
    private long nextCheckNanos;

    FileRetention(MaintenanceContext context, SourceTables tables, BiPredicate<TableStore, RowGroup> awaitsAdoption) {
        this.context = context;
        this.tables = tables;
        this.awaitsAdoption = awaitsAdoption;
        source = context.source();
        slot = new JobSlot(context, this::startJob);
        nextCheckNanos = source.clock().getMonotonicNanos();
    }

    /** Sets what the last committed checkpoint makes garbage. */
    public void setGarbage(GarbageObjects objects) {
        garbage = objects;
    }

    /** Returns whether a pin reads a file in {@code objects} that is not yet complete on the local disk. */
    public boolean hasPinnedFile(GarbageObjects objects) {
        return listRetiredGroups().stream().anyMatch(retired -> needsObjectIn(retired.group(), objects));
    }

    /** Starts the next copy, if one is due. */
    void startJob() {
        if (!source.objects().isRemote()) {
            return;
        }
        long nowNanos = source.clock().getMonotonicNanos();
        if (slot.isReady(nowNanos)) {
            RowGroup pinned = findPinnedGroup(nowNanos);
            if (pinned != null) {
                slot.submitTask(new RetentionTask(pinned));
            }
        }
        if (garbage != null && nowNanos - nextCheckNanos >= 0) {
            nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
            checkTables(garbage, nowNanos);
        }
    }

    private List<RetiredGroup> listRetiredGroups() {
        return source.snapshots().getRetiredParts().listGroups();
    }

    private @Nullable RowGroup findPinnedGroup(long nowNanos) {
        for (RetiredGroup retired : listRetiredGroups()) {
            if (nowNanos - retired.retiredNanos() >= PINNED_FILE_DELAY_NANOS
                    && retired.group().getData() instanceof FileData file
                    && file.findNeededObject() != null) {
                return retired.group();
            }
        }
        return null;
    }

    private void checkTables(GarbageObjects objects, long nowNanos) {
        for (TableStore table : tables.getTables()) {
            for (RowGroup group : table.getGroups()) {
                ObjectName missingName = group.getData() instanceof FileData file ? file.findMissingObject() : null;
                if (missingName != null && !isBeingReplaced(table, group, objects)) {
                    throw new UncheckedIOException(new NoSuchFileException(
                            source.objects().formatKey(missingName),
                            null,
                            "it was deleted before this replica had copied it"));
                }
                if (needsObjectIn(group, objects)) {
                    // Further files are looked for as soon as the slot is ready again.
                    nextCheckNanos = nowNanos;
                    if (slot.isReady(nowNanos)) {
                        slot.submitTask(new RetentionTask(group));
                    }
                }
            }
        }
    }

    /** A follower that is catching up replaces deleted files without reading them, which is cheaper than a restore. */
    private boolean isBeingReplaced(TableStore table, RowGroup group, GarbageObjects objects) {
        long horizon = Math.max(objects.horizon(), source.snapshots().getHorizon());
        return context.role().getTermNumber() == 0
                && (group.isReserved()
                        || awaitsAdoption.test(table, group)
                        || group.getEndRowId()
                                <= table.getVersion().findEpoch(horizon).floorRowId()
                        || group.countUndeletedRows(horizon) == 0);
    }

    private static boolean needsObjectIn(RowGroup group, GarbageObjects objects) {
        ObjectName name = group.getData() instanceof FileData file ? file.findNeededObject() : null;
        return name != null && objects.containsName(name);
    }

    private static final class RetentionTask implements Task {
        private final FileData file;

        RetentionTask(RowGroup group) {
            file = (FileData) group.openData();
        }

        @Override
        public void prepare() throws IOException {
            file.retainLocally();
        }

        @Override
        public void install() {}

        @Override
        public void release() {
            file.close();
        }
    }
}
