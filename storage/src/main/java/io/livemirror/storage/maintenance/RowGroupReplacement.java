package io.livemirror.storage.maintenance;

import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.storage.rowgroup.FileData;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.RowGroupList;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Replaces consecutive row groups with one file. Flush, rewrite, merge and adoption are all this operation.
 *
 * <p>Deletes keep arriving at the sources while the file is prepared. Their chains are not trimmed meanwhile, and the
 * replay thread copies what is left of them in the same step in which it swaps the row groups, so no delete can be lost.
 * The primary index is not involved, because row ids do not change.
 */
public abstract class RowGroupReplacement implements Task {
    protected final SourceContext context;
    protected final TableStore table;
    protected final List<RowGroup> sources;
    /** The horizon at the start. The new row group serves the snapshots from there on. */
    protected final long timestamp;

    private final List<RowGroup> targets = new ArrayList<>(1);
    private long copiedThroughTimestamp;
    private boolean isInstalled;

    protected RowGroupReplacement(SourceContext context, TableStore table, List<RowGroup> sources) {
        this.context = context;
        this.table = table;
        this.sources = List.copyOf(sources);
        timestamp = context.snapshots().getHorizon();
        this.sources.forEach(source -> source.setReserved(true));
    }

    /** Passes the new row groups as of {@link #timestamp} to {@code consumer}, in order. One without rows is left out. */
    protected abstract void createTargets(Consumer<RowGroup> consumer) throws IOException;

    protected abstract void recordInstall(RowGroup installed);

    /** Returns {@code groups} with the prepared row groups in place of the sources. */
    public final RowGroupList applyReplacement(RowGroupList groups) {
        return groups.replaceGroups(sources, targets);
    }

    @Override
    public final void prepare() throws IOException {
        createTargets(targets::add);
        List<ColumnSchema> columns = table.getReplayedColumns();
        TableVersion version = table.getVersion();
        boolean areKeys = columns.size() == version.keyCoder().getColumns().size();
        for (RowGroup target : targets) {
            if (target.getData() instanceof FileData file && !(areKeys && hasInlineKeys(version, target))) {
                file.prepareValueReads(columns, areKeys);
            }
        }
        copiedThroughTimestamp = timestamp;
        copyNewDeletions();
    }

    /** Returns whether replay finds the keys of {@code group} in an index run, and so does not read them from its file. */
    private static boolean hasInlineKeys(TableVersion version, RowGroup group) {
        return Arrays.stream(version.runs())
                .anyMatch(run -> run.hasInlineKeys() && run.getEndRowId() >= group.getEndRowId());
    }

    /** Copies the deletions through the watermark, up to which the chains are complete, so that the install is short. */
    public final void copyNewDeletions() {
        long watermark = context.snapshots().getWatermark();
        for (RowGroup target : targets) {
            target.copyDeletions(sources, copiedThroughTimestamp, watermark);
        }
        copiedThroughTimestamp = watermark;
    }

    @Override
    public final void install() {
        if (table.isClosed()) {
            return;
        }
        List<RowGroup> added = new ArrayList<>(targets);
        for (RowGroup target : targets) {
            target.copyDeletions(sources, copiedThroughTimestamp, Long.MAX_VALUE);
            recordInstall(target);
        }
        if (!targets.isEmpty()) {
            addRemainders(targets.getFirst().getFirstRowId(), targets.getLast().getEndRowId(), added);
        }
        table.replaceGroups(sources, added);
        isInstalled = true;
    }

    /** Another replica's file can begin or end inside a local row group, whose other rows stay where they are. */
    private void addRemainders(long firstRowId, long endRowId, List<RowGroup> added) {
        RowGroup first = sources.getFirst();
        if (first.getFirstRowId() < firstRowId) {
            added.add(first.createPart(first.getFirstRowId(), firstRowId, timestamp));
        }
        RowGroup last = sources.getLast();
        if (Math.min(last.getEndRowId(), table.getNextRowId()) > endRowId) {
            added.add(last.createPart(endRowId, last.getEndRowId(), timestamp));
        }
    }

    @Override
    public void release() {
        sources.forEach(source -> source.setReserved(false));
        if (!isInstalled) {
            targets.forEach(RowGroup::releaseResources);
        }
    }
}
