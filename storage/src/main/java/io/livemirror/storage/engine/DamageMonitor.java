package io.livemirror.storage.engine;

import io.livemirror.storage.checkpoint.CheckpointCoordinator;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.RangeObject;
import io.livemirror.storage.snapshot.TableCorruption;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.SourceTables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides what the corrupt and missing objects that reads have found mean for one store. */
final class DamageMonitor {
    /** A check reads every row group of the source. */
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final SourceContext context;
    private final SourceTables tables;
    private final CheckpointCoordinator checkpoints;
    private volatile SortedMap<ObjectName, String> errorsByName = Collections.emptySortedMap();
    private long nextCheckNanos;

    DamageMonitor(SourceContext context, SourceTables tables, CheckpointCoordinator checkpoints) {
        this.context = context;
        this.tables = tables;
        this.checkpoints = checkpoints;
        nextCheckNanos = context.clock().getMonotonicNanos();
    }

    /**
     * Drops the records of damaged objects that the store no longer uses. Throws if it uses one that the last committed
     * checkpoint does not, or an index run, because a restore and the log then rebuild it. For the replay thread.
     */
    void checkDamage() {
        NavigableMap<ObjectName, String> recorded = context.objects().getDamageByName();
        if (recorded.isEmpty() && errorsByName.isEmpty() && !context.snapshots().hasRepairableTable()) {
            return;
        }
        long nowNanos = context.clock().getMonotonicNanos();
        if (nowNanos - nextCheckNanos < 0) {
            return;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        SortedMap<ObjectName, String> used = new TreeMap<>();
        Set<ObjectName> tableObjects = listTableObjects();
        recorded.forEach((name, error) -> {
            if (name.isCheckpointMetadata() ? checkpoints.isCommitted(name) : tableObjects.contains(name)) {
                used.put(name, error);
            } else {
                recorded.remove(name);
            }
        });
        errorsByName = used;
        for (ObjectName name : listDamagedObjects()) {
            if (name.kind() == ObjectName.Kind.INDEX
                    || !(checkpoints.hasUnreadManifest() || checkpoints.isCommitted(name))) {
                throw new UncheckedIOException(new IOException(
                        context.objects().formatKey(name) + " is unreadable, and a restore rebuilds its content"));
            }
        }
    }

    private Set<ObjectName> listTableObjects() {
        return tables.getTables().stream()
                .flatMap(table -> Stream.concat(
                        table.getVersion().groups().listGroups().stream()
                                .flatMap(group -> Stream.ofNullable(group.getObject())),
                        Arrays.stream(table.getVersion().runs()).flatMap(run -> run.getObjects().stream())))
                .map(RangeObject::name)
                .collect(Collectors.toSet());
    }

    /** Thread-safe. */
    List<ObjectName> listDamagedObjects() {
        Collection<TableCorruption> corruptions =
                context.snapshots().getCorruptions().values();
        if (corruptions.isEmpty() && errorsByName.isEmpty()) {
            return List.of();
        }
        return Stream.concat(
                        corruptions.stream()
                                .filter(TableCorruption::isRepairable)
                                .flatMap(corruption -> Stream.ofNullable(corruption.object())),
                        errorsByName.keySet().stream())
                .distinct()
                .toList();
    }

    /** Returns the error of an unreadable table, or else that of a damaged object, or null. Thread-safe. */
    @Nullable
    String findError() {
        Collection<TableCorruption> corruptions =
                context.snapshots().getCorruptions().values();
        SortedMap<ObjectName, String> errors = errorsByName;
        String objectError = errors.isEmpty() ? null : errors.get(errors.firstKey());
        return corruptions.isEmpty()
                ? objectError
                : corruptions.stream()
                        .max(Comparator.comparing(TableCorruption::isRepairable))
                        .map(TableCorruption::description)
                        .orElse(objectError);
    }
}
