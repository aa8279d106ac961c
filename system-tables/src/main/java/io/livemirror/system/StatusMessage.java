package io.livemirror.system;

import io.livemirror.catalog.SecondaryIndex;
import io.livemirror.cluster.source.pin.PinStatus;
import io.livemirror.connector.spi.ConnectorStatus;
import io.livemirror.execution.scheduler.TaskTimes;
import io.livemirror.query.GroupLoad;
import io.livemirror.storage.IndexProgress;
import io.livemirror.storage.TableStatistics;
import io.livemirror.storage.memory.MemoryUsage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request or its reply on the STATUS channel. It is sent as JSON, so nodes of different releases can add fields. */
record StatusMessage(
        long requestId, @Nullable Request request, @Nullable Report report) {
    enum Topic {
        NODE,
        STORES,
        SESSIONS,
        PINS,
        SIGNAL,
        INDEXES,
        HISTORY,
        /** Needs feature level 5. */
        TASKS
    }

    record Request(
            Topic topic,
            @Nullable SessionSignal signal,
            @Nullable Set<Integer> tableIds,
            boolean omitsReadyTables,
            QueryHistory.@Nullable Segment segment) {
        Request(
                Topic topic,
                @Nullable SessionSignal signal,
                @Nullable Set<Integer> tableIds,
                boolean omitsReadyTables) {
            this(topic, signal, tableIds, omitsReadyTables, null);
        }
    }

    /** The content of the requested segment, or the list of all segments if the request names none. */
    record HistoryReport(List<QueryHistory.Segment> segments, byte[] content) {}

    /** One node's answer. Only the components of the request's topic are filled. */
    record Report(
            @Nullable NodeHealth health,
            Map<Integer, List<TableStatistics>> tablesBySourceId,
            List<ConnectorStatus> connectors,
            List<SessionStatus> sessions,
            List<PinStatus> pins,
            @Nullable List<IndexReport> indexes,
            SessionSignal.@Nullable Result signalResult,
            @Nullable HistoryReport history,
            @Nullable List<TaskTimes> tasks) {}

    /** One replica's part of a secondary index. */
    record IndexReport(SecondaryIndex index, int sourceId, IndexProgress progress) {}

    /**
     * A node's process. {@code anonymousMemoryBytes} is null where the operating system does not report it, {@code loadsByGroupId} from
     * release 0.4.0, {@code recentPauseMicros} from 0.5.0, and {@code usage} from 0.6.0.
     */
    record NodeHealth(
            long uptimeMillis,
            long cpuNanos,
            @Nullable Long anonymousMemoryBytes,
            long heapUsedBytes,
            long heapLimitBytes,
            MemoryUsage storageMemory,
            int sessionCount,
            int servingSourceCount,
            long catalogVersion,
            @Nullable Map<Integer, GroupLoad> loadsByGroupId,
            @Nullable Long recentPauseMicros,
            NodeResources.@Nullable Usage usage) {}
}
