package io.livemirror.system;

import io.livemirror.catalog.Catalog;
import io.livemirror.core.memory.ResidentMemory;
import io.livemirror.core.time.ProcessPauses;
import io.livemirror.storage.TableStatistics;
import io.livemirror.system.StatusMessage.NodeHealth;
import io.livemirror.system.StatusMessage.Report;
import io.livemirror.system.StatusMessage.Request;
import io.livemirror.system.StatusMessage.Topic;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers status requests about this node. */
public final class NodeReporter {
    /** Covers a status query's wait for a paused node. */
    private static final long RECENT_PAUSE_AGE_MICROS = 3_000_000;

    private final SqlEnvironment environment;
    private final LocalSessions sessions;

    public NodeReporter(SqlEnvironment environment, LocalSessions sessions) {
        this.environment = environment;
        this.sessions = sessions;
    }

    Report createReport(Request request) {
        Topic topic = request.topic();

        return new Report(
                topic == Topic.NODE || topic == Topic.INDEXES ? measureHealth() : null,
                topic == Topic.STORES ? listTables(request) : Map.of(),
                topic == Topic.STORES ? environment.connectors().listLocalStatuses() : List.of(),
                topic == Topic.SESSIONS ? sessions.listSessions() : List.of(),
                topic == Topic.PINS ? environment.gateway().listPins() : List.of(),
                topic == Topic.INDEXES ? listIndexes() : null,
                request.signal() == null ? null : sessions.applySignal(request.signal()),
                topic == Topic.HISTORY ? readHistory(request.segment()) : null,
                topic == Topic.TASKS ? environment.gateway().listTasks() : null);
    }

    private StatusMessage.HistoryReport readHistory(QueryHistory.@Nullable Segment segment) {
        return segment == null
                ? new StatusMessage.HistoryReport(environment.history().listSegments(), new byte[0])
                : new StatusMessage.HistoryReport(
                        List.of(), environment.history().readSegment(segment));
    }

    private Map<Integer, List<TableStatistics>> listTables(Request request) {
        return TableReports.listTables(
                environment.resources().stores().getStores(),
                environment.catalogService().getCatalog().tables().keySet(),
                request);
    }

    private List<StatusMessage.IndexReport> listIndexes() {
        Catalog catalog = environment.catalogService().getCatalog();
        List<StatusMessage.IndexReport> reports = new ArrayList<>();
        environment
                .resources()
                .stores()
                .getStores()
                .forEach((sourceId, store) -> catalog.indexes()
                        .forEach(index -> reports.add(new StatusMessage.IndexReport(
                                index, sourceId, store.getIndexProgress(index.resolveColumns(catalog))))));
        return reports;
    }

    private NodeHealth measureHealth() {
        Runtime runtime = Runtime.getRuntime();
        return new NodeHealth(
                ManagementFactory.getRuntimeMXBean().getUptime(),
                ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toNanos(),
                readAnonymousMemoryBytes(),
                runtime.totalMemory() - runtime.freeMemory(),
                runtime.maxMemory(),
                environment.resources().storageMemory().get(),
                sessions.getSessionCount(),
                environment.resources().stores().getStores().size(),
                environment.catalogService().getCatalog().version(),
                environment.gateway().measureGroupLoads(),
                ProcessPauses.findLongestPauseMicros(RECENT_PAUSE_AGE_MICROS),
                environment.resources().usage().get());
    }

    public static @Nullable Long readAnonymousMemoryBytes() {
        ResidentMemory resident = ResidentMemory.readProcess();
        return resident == null ? null : resident.privateBytes() + resident.sharedBytes();
    }
}
