package io.livemirror.storage.maintenance;

import io.livemirror.storage.PurgeProgress;
import io.livemirror.storage.PurgeRequest;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.table.SourceTables;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The running purges of one store. Any thread can renew a request, and the replay thread does the work. */
public final class Purges {
    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** What a purge needs of the store's checkpoints. */
    public interface Checkpoints {
        /** Asks for a checkpoint that shares no listing with the earlier ones. */
        void requestBase();

        @Nullable
        ObjectName findCommittedName();

        List<ObjectName> listCommittedObjects();
    }

    private static final class Entry {
        volatile PurgeRequest request;
        volatile long requestNanos;
        volatile PurgeProgress progress = new PurgeProgress("its replay has not started the purge", null, null);

        @Nullable
        Purge purge;

        Entry(PurgeRequest request, long requestNanos) {
            this.request = request;
            this.requestNanos = requestNanos;
        }
    }

    private final MaintenanceContext context;
    private final Function<PurgeRequest, Purge> factory;
    private final Map<Long, Entry> entries = new ConcurrentHashMap<>();

    public Purges(
            MaintenanceContext context, SourceTables tables, Checkpoints checkpoints, MaintenanceScheduler scheduler) {
        this.context = context;
        factory = request -> new Purge(context, tables, checkpoints, scheduler, request);
    }

    /** Starts or continues a purge. */
    public PurgeProgress renewRequest(PurgeRequest request) {
        long nowNanos = context.source().clock().getMonotonicNanos();
        Entry entry = entries.computeIfAbsent(request.id(), _ -> new Entry(request, nowNanos));
        entry.request = request;
        entry.requestNanos = nowNanos;
        return entry.progress;
    }

    public void advancePurges() {
        context.role().setPurging(!entries.isEmpty());
        if (!context.role().isPurging()) {
            return;
        }
        entries.values()
                .removeIf(entry ->
                        context.source().clock().getMonotonicNanos() - entry.requestNanos > REQUEST_TIMEOUT_NANOS);
        for (Entry entry : entries.values()) {
            if (entry.purge == null || !entry.purge.hasSameTerm()) {
                entry.purge = factory.apply(entry.request);
            }
            entry.progress = entry.purge.advancePurge(entry.request);
        }
    }
}
