package io.livemirror.system;

import io.livemirror.storage.TableStatistics;
import io.livemirror.system.StatusMessage.Report;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Selects the replica whose figures represent each source, so that no source is counted twice. */
final class SourceReplicas {
    record Replica(int nodeId, List<TableStatistics> tables) {}

    private SourceReplicas() {}

    /** Returns replicas by source id. The lowest node id is a stable choice, so a replica's counters do not alternate. */
    static SortedMap<Integer, Replica> selectReplicas(SortedMap<Integer, Report> reports) {
        SortedMap<Integer, Replica> replicas = new TreeMap<>();
        reports.forEach((nodeId, report) -> report.tablesBySourceId()
                .forEach((sourceId, tables) -> replicas.putIfAbsent(sourceId, new Replica(nodeId, tables))));
        return replicas;
    }
}
