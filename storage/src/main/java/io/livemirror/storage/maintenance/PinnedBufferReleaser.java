package io.livemirror.storage.maintenance;

import io.livemirror.core.encoding.EncodedColumn;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RetiredParts.RetiredGroup;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import io.livemirror.storage.table.TableStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Frees the memory of one store's replaced write buffers that pins still read. For the replay thread. */
final class PinnedBufferReleaser {
    /** Most pins end sooner than this, and a buffer is read faster than its successor. */
    private static final long SHARING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** A whole copy frees less memory for more work. */
    private static final long COPY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);
    /** A reader assembles each block on the heap. */
    private static final long MAX_SHARED_BLOCK_BYTES = 1 << 20;
    /** A flush replaces up to 16 buffers at once, and each job waits for a background thread and for the replay thread. */
    private static final int SLOT_COUNT = 4;

    private final MaintenanceContext context;
    private final SourceContext source;
    private final SourceTables tables;
    private final JobSlot[] slots = new JobSlot[SLOT_COUNT];

    PinnedBufferReleaser(MaintenanceContext context, SourceTables tables) {
        this.context = context;
        this.tables = tables;
        source = context.source();
        for (int index = 0; index < slots.length; index++) {
            slots[index] = new JobSlot(context, this::startJobs);
        }
    }

    void startJobs() {
        long nowNanos = source.clock().getMonotonicNanos();
        for (JobSlot slot : slots) {
            if (slot.isReady(nowNanos)) {
                Task task = planTask(nowNanos);
                if (task == null) {
                    return;
                }
                slot.submitTask(task);
            }
        }
    }

    private @Nullable Task planTask(long nowNanos) {
        int urgency = switch (source.budget().getPressure()) {
            case LOW -> 1;
            case MEDIUM -> 5;
            case HIGH, EXHAUSTED -> 50;
        };
        for (RetiredGroup retired : listBuffers()) {
            long ageNanos = nowNanos - retired.retiredNanos();
            if (!retired.group().isReserved() && ageNanos >= SHARING_DELAY_NANOS / urgency) {
                RowGroup successor = findSuccessor(retired);
                if (successor != null || ageNanos >= COPY_DELAY_NANOS / urgency) {
                    return new BufferSpillTask(source, retired.group(), successor);
                }
            }
        }
        return null;
    }

    /** Returns the current file that has the buffer's whole range under the same schema, or null. */
    private @Nullable RowGroup findSuccessor(RetiredGroup retired) {
        RowGroup buffer = retired.group();
        RowData rows = buffer.getData();
        TableStore table = tables.findTable(retired.tableId());
        if (table == null
                || buffer.countRowsBefore(buffer.getFirstRowId()) > 0
                || rows.getByteSize() > MAX_SHARED_BLOCK_BYTES * EncodedColumn.countBlocks(rows.getRowCount())) {
            return null;
        }
        RowGroup file = table.getVersion().groups().findGroup(buffer.getFirstRowId());
        return file != null
                        && file.getData() instanceof FileData
                        && file.getEndRowId() >= buffer.getEndRowId()
                        && file.getData().getSchemaVersion() == rows.getSchemaVersion()
                        && !table.isDamaged(file)
                ? file
                : null;
    }

    /** A buffer is empty if its table became unreadable during its first batch. */
    private List<RetiredGroup> listBuffers() {
        return source.snapshots().getRetiredParts().listGroups().stream()
                .filter(retired ->
                        retired.group().isInMemory() && retired.group().getEndRowIndex() > 0)
                .toList();
    }

    /** Follows the closing of the tables. */
    void close() {
        List<RetiredGroup> buffers = listBuffers();
        if (source.snapshots().sumQueryPinnedBytes(buffers) > 0) {
            context.jobs()
                    .runInBackground(() -> BufferSpillTask.spillAfterClose(
                            source, buffers.stream().map(RetiredGroup::group).toList()));
        }
    }
}
