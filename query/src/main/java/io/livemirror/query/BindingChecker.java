package io.livemirror.query;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.ColumnReplacement;
import io.livemirror.catalog.OmittedTables;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.cluster.snapshot.ReadTimestamps;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.execution.plan.PlanNode.TableScan;
import io.livemirror.execution.plan.PlanNodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Refuses a scan of a table or a column that one of the query's source databases has, but does not fill. */
public final class BindingChecker {
    private BindingChecker() {}

    /** Returns whether, at {@code timestamps}, the rows of one of {@code sources} do not agree yet with the scanned tables' definitions. */
    static boolean precedesMigration(QueryRequest request, List<SourceDefinition> sources, ReadTimestamps timestamps) {
        for (TableScan scan : listScans(request)) {
            TableOrigin origin =
                    request.catalog().bindings().getOrigin(scan.table().id());
            for (SourceDefinition source : sources) {
                long micros = origin.getValidFromMicros(source.id(), scan.table(), scan.columnIds());
                if (micros != TableOrigin.UNSEEN && timestamps.getMicros(source.id()) < micros) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether a connector has yet to record if its database has one of the scanned tables. */
    static boolean isLookupPending(QueryRequest request, List<SourceDefinition> sources) {
        Catalog catalog = request.catalog();
        return listScans(request).stream()
                .map(scan -> catalog.tables().get(scan.table().id()))
                .anyMatch(table -> table != null
                        && sources.stream().anyMatch(source -> OmittedTables.isLookupPending(catalog, table, source)));
    }

    static void checkScans(QueryRequest request, QuerySnapshot snapshot) {
        listScans(request).forEach(scan -> checkScan(scan, request.catalog(), snapshot));
    }

    private static List<TableScan> listScans(QueryRequest request) {
        Map<Integer, TableOrigin> origins = request.catalog().bindings().origins();
        List<TableScan> scans = new ArrayList<>();
        // A source's database can have a table that no source fills.
        boolean hasConnector =
                request.catalog().sources().values().stream().anyMatch(source -> source.origin() != null);
        if (hasConnector || !origins.isEmpty()) {
            PlanNodes.visitNodes(request.plan(), node -> {
                if (node instanceof TableScan scan
                        && (hasConnector || origins.containsKey(scan.table().id()))) {
                    scans.add(scan);
                }
            });
        }
        return scans;
    }

    private static void checkScan(TableScan scan, Catalog catalog, QuerySnapshot snapshot) {
        String tableName = scan.table().formatName();
        TableOrigin origin = catalog.bindings().getOrigin(scan.table().id());
        if (origin.isHiddenFrom(snapshot.getSources())) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_TABLE,
                    "relation \"%s\" does not exist until its staged source is activated".formatted(tableName));
        }
        Map<Integer, String> problems = findProblems(catalog, scan.table(), scan.columnIds(), snapshot.getSources());
        for (SourceDefinition source : snapshot.getSources()) {
            String problem = problems.get(source.id());
            if (problem != null
                    || snapshot.getTimestamps().getMicros(source.id())
                            < origin.getValidFromMicros(source.id(), scan.table(), scan.columnIds())) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the load of table \"%s\" from source \"%s\" is incomplete%s"
                                .formatted(tableName, source.name(), problem == null ? "" : ": " + problem));
            }
        }
    }

    /** Returns, by source id, why each of {@code sources} refuses a scan of the columns {@code scannedIds}, if it does. */
    public static Map<Integer, String> findProblems(
            Catalog catalog, TableSchema schema, List<Integer> scannedIds, List<SourceDefinition> sources) {
        TableOrigin origin = catalog.bindings().getOrigin(schema.id());
        Map<Integer, String> problemsBySourceId = new HashMap<>();
        Map<String, Integer> columnIds = mapSourceNames(schema, scannedIds, origin);
        Map<String, Integer> defaultedColumnIds = new HashMap<>(columnIds);
        defaultedColumnIds
                .values()
                .removeIf(columnId ->
                        !origin.hasSourceDefault(schema.columns().get(schema.findColumnIndex(columnId)), catalog));
        IdentityHashMap<TableBinding, Optional<String>> problems = new IdentityHashMap<>();
        TableDefinition table = catalog.tables().get(schema.id());
        for (SourceDefinition source : sources) {
            TableBinding binding = origin.findBinding(source.id());
            // A pushed source writes to the visible columns, whatever its binding has.
            String problem = binding == null || source.origin() == null
                    ? null
                    : problems.computeIfAbsent(binding, _ -> findProblem(binding, columnIds))
                            .orElse(null);
            if (problem == null && binding != null && !binding.columns().isEmpty() && source.origin() != null) {
                problem = source.finished()
                        ? findUnknownColumn(origin, schema, source.id(), defaultedColumnIds)
                        : findMissingColumn(origin, binding, defaultedColumnIds);
                problem = problem != null || source.finished()
                        ? problem
                        : findPossibleRename(origin, source.id(), binding, columnIds);
            }
            if (binding == null && table != null) {
                problem = OmittedTables.findProblem(catalog, table, source);
                if (problem == null && OmittedTables.isLookupPending(catalog, table, source)) {
                    problem =
                            "its connector has not yet checked whether the source has this table; retry, or see the source's error in system.sources";
                } else if (problem == null && OmittedTables.lacksReferenceCopy(catalog, table, source)) {
                    problem =
                            "it is the reference source, and lacks or excludes the table; choose another with ALTER TABLE ... SET REFERENCE SOURCE";
                }
            }
            if (origin.awaitedSourceIds().contains(source.id())
                    && origin.groups().isEmpty()) {
                problem =
                        "no source publishes it any more, and this one can have it under another name; drop the mirrored table, or run ALTER SOURCE ... RELOAD TABLE to keep it without this source's rows";
            } else if (origin.awaitedSourceIds().contains(source.id())) {
                problem =
                        "a migration can have renamed a table on only some sources; if so, run that migration on this source too, or run ALTER SOURCE ... RELOAD TABLE if it will not have the table"
                                + (source.finished()
                                        ? ". If FINISH FORCE has left its rows between two states of the source instead, that statement accepts them as they are"
                                        : "");
            }
            if (problem != null) {
                problemsBySourceId.put(source.id(), problem);
            }
        }
        return problemsBySourceId;
    }

    /** Returns the ids of the scanned columns by their names on the sources. */
    private static Map<String, Integer> mapSourceNames(
            TableSchema schema, List<Integer> scannedIds, TableOrigin origin) {
        Map<String, Integer> columnIds = new HashMap<>();
        for (ColumnSchema column : schema.columns()) {
            if (scannedIds.contains(column.id())) {
                columnIds.put(origin.sourceColumnNames().getOrDefault(column.id(), column.name()), column.id());
            }
        }
        return columnIds;
    }

    private static @Nullable String findUnknownColumn(
            TableOrigin origin, TableSchema schema, int sourceId, Map<String, Integer> columnIds) {
        List<Integer> unknownIds = origin.listUnknownColumnIds(sourceId);
        return columnIds.entrySet().stream()
                .filter(column -> unknownIds.contains(column.getValue()))
                .map(column ->
                        "it was finished without column \"%s\", which can have a default or an earlier name on another source; run ALTER SOURCE ... RELOAD TABLE to show %s in its rows, or drop the mirrored column"
                                .formatted(
                                        column.getKey(),
                                        schema.columns()
                                                                .get(schema.findColumnIndex(column.getValue()))
                                                                .defaultText()
                                                        == null
                                                ? "NULL"
                                                : "the value of that source's older rows"))
                .findFirst()
                .orElse(null);
    }

    private static @Nullable String findMissingColumn(
            TableOrigin origin, TableBinding binding, Map<String, Integer> columnIds) {
        for (Map.Entry<String, Integer> column : columnIds.entrySet()) {
            if (binding.findColumn(column.getValue()) == null) {
                return "another source has added column \"%s\" with a default%s; run that migration on this source too, or drop the mirrored column"
                        .formatted(
                                column.getKey(),
                                origin.unknownDefaults().containsKey(column.getValue())
                                        ? " or by a rename, so its values here are unknown"
                                        : "");
            }
        }
        return null;
    }

    /** See {@link ColumnReplacement}. */
    private static @Nullable String findPossibleRename(
            TableOrigin origin, int sourceId, TableBinding binding, Map<String, Integer> columnIds) {
        for (Map.Entry<Integer, ColumnReplacement> entry : origin.replacements().entrySet()) {
            TableBinding.Column replaced = binding.findColumn(entry.getKey());
            ColumnReplacement replacement = entry.getValue();
            if (replaced == null || !replacement.sourceIds().contains(sourceId)) {
                continue;
            }
            for (Map.Entry<String, Integer> column : columnIds.entrySet()) {
                if (column.getValue() > replacement.lastColumnId()
                        && binding.findColumn(column.getValue()) == null
                        && origin.groups().stream()
                                .anyMatch(group -> !replacement.sourceIds().containsAll(group.sourceIds())
                                        && group.binding().releasedColumnIds().contains(replaced.columnId())
                                        && group.binding().findColumn(column.getValue()) != null)) {
                    return "column \"%s\" of another source can be its column \"%s\" under a later name; run that migration on this source too"
                            .formatted(column.getKey(), replaced.name());
                }
            }
        }
        return null;
    }

    private static Optional<String> findProblem(TableBinding binding, Map<String, Integer> columnIds) {
        if (binding.problem() != null) {
            return Optional.of(binding.problem());
        }
        for (TableBinding.Column column : binding.columns()) {
            boolean fillsAnother = columnIds.getOrDefault(column.name(), column.columnId()) != column.columnId();
            if (fillsAnother || (column.problem() != null && columnIds.containsValue(column.columnId()))) {
                return Optional.of("column \"%s\" %s"
                        .formatted(column.name(), Objects.requireNonNullElse(column.problem(), "is not loaded yet")));
            }
        }
        return Optional.empty();
    }
}
