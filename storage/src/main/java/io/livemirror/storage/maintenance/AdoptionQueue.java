package io.livemirror.storage.maintenance;

import io.livemirror.storage.index.IndexRun;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.rowgroup.RowGroup;
import io.livemirror.storage.snapshot.TableVersion;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The uploaded objects of one table that a follower has yet to adopt. Adopting any object whose timestamp the horizon has
 * reached is correct, in any order; skipping those that later ones have replaced only saves work.
 */
public final class AdoptionQueue {
    private final SourceContext context;
    private final TableStore table;
    private final List<RangeObject> files = new ArrayList<>();
    private final List<RangeObject> runs = new ArrayList<>();

    AdoptionQueue(SourceContext context, TableStore table) {
        this.context = context;
        this.table = table;
    }

    void addObject(RangeObject object) {
        if (object.endRowId() > table.getNextRowId()) {
            throw new IllegalStateException("%s is beyond nextRowId=%d of tableId=%d and sourceId=%d"
                    .formatted(object, table.getNextRowId(), table.getId(), context.sourceId()));
        }
        boolean isRun = object.name().kind() == ObjectName.Kind.INDEX;
        List<RangeObject> queue = isRun ? runs : files;
        if (isNeeded(table.getVersion(), object) && queue.stream().noneMatch(queued -> replaces(queued, object))) {
            queue.removeIf(queued -> replaces(object, queued));
            queue.add(object);
        }
    }

    boolean isEmpty() {
        return files.isEmpty() && runs.isEmpty();
    }

    void clear() {
        files.clear();
        runs.clear();
    }

    @Nullable
    Task pollFileAdoption() {
        for (Iterator<RangeObject> iterator = files.iterator(); iterator.hasNext(); ) {
            RangeObject object = iterator.next();
            List<RowGroup> sources = findSources(object);
            if (!needsFile(table.getVersion(), object)) {
                iterator.remove();
            } else if (isReadable(object)
                    && !spansTruncatedGroup(object, sources)
                    && sources.stream().noneMatch(RowGroup::isReserved)) {
                iterator.remove();
                return new FileAdoptionTask(context, table, sources, object);
            }
        }
        return null;
    }

    @Nullable
    Task pollRunAdoption() {
        runs.removeIf(object -> !needsRun(table.getVersion(), object)
                || table.getIncompleteRuns().containsObject(object));
        for (RangeObject object : runs) {
            if (isReadable(object)) {
                runs.remove(object);
                return IndexRunTask.createAdoption(context, table, object);
            }
        }
        return null;
    }

    private boolean isReadable(RangeObject object) {
        return object.timestamp() <= context.snapshots().getHorizon();
    }

    /**
     * The uploader may have deleted rows where this replica has raised the floor. Their bits are still set here, so the file
     * waits until their row groups have been removed.
     */
    private boolean spansTruncatedGroup(RangeObject object, List<RowGroup> sources) {
        return table.getVersion().findNextFloor(sources.getFirst().getEndRowId() - 1) < object.endRowId();
    }

    private List<RowGroup> findSources(RangeObject object) {
        return table.getVersion().groups().findOverlapping(object.firstRowId(), object.endRowId());
    }

    /** Returns whether adopting {@code object} would replace anything older in {@code version}. Thread-safe. */
    public static boolean isNeeded(TableVersion version, RangeObject object) {
        return object.name().kind() == ObjectName.Kind.INDEX ? needsRun(version, object) : needsFile(version, object);
    }

    private static boolean needsFile(TableVersion version, RangeObject object) {
        return version.groups().findOverlapping(object.firstRowId(), object.endRowId()).stream()
                .anyMatch(group -> !isAtLeastAsNew(group.getObject(), object));
    }

    private static boolean needsRun(TableVersion version, RangeObject object) {
        for (IndexRun run : version.runs()) {
            if (!run.getObjects().isEmpty() && covers(run.getObjects().getLast(), object)) {
                return false;
            }
        }
        return object.endRowId() > version.epochs().getFirst().floorRowId();
    }

    private static boolean replaces(RangeObject object, RangeObject other) {
        return object.segment() == null ? covers(object, other) : object.equals(other);
    }

    private static boolean covers(RangeObject object, RangeObject other) {
        return isAtLeastAsNew(object, other) && object.containsRange(other.firstRowId(), other.endRowId());
    }

    private static boolean isAtLeastAsNew(@Nullable RangeObject object, RangeObject other) {
        return object != null && object.name().compareTo(other.name()) >= 0;
    }
}
