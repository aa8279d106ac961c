package io.livemirror.server.backup;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogStore;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.cluster.backup.BackupManifest;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.query.BindingChecker;
import io.livemirror.storage.TableState;
import io.livemirror.storage.checkpoint.CheckpointTableStates;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;

/** The tables of a backup, by whether a scan of all their columns succeeds at its cut. */
record BackupCompleteness(List<TableSchema> completeTables, List<IncompleteTable> incompleteTables) {
    /**
     * A table that refuses the cut.
     *
     * @param sourceName one of the sources whose rows are incomplete
     * @param isTransient whether a running load or DDL after the cut is a cause, so that a later cut can be complete
     */
    record IncompleteTable(TableSchema schema, Set<Integer> formerTableIds, String sourceName, boolean isTransient) {
        /** Returns whether {@code earlier}, a table of an earlier backup, is this table or one that it has replaced. */
        boolean matchesTable(TableSchema earlier) {
            return earlier.id() == schema.id()
                    || formerTableIds.contains(earlier.id())
                    || earlier.formatName().equals(schema.formatName());
        }

        String formatWarning() {
            return "Table %s cannot be read in full at the cut: source %s has an unfinished load or migration, or missing data."
                    .formatted(schema.formatName(), sourceName);
        }
    }

    /** {@code reader} reads the checkpoints of {@code manifest} by their keys in the cluster. */
    static BackupCompleteness readCompleteness(BackupManifest manifest, ObjectCopier.ChunkReader reader)
            throws IOException, InterruptedException, ExecutionException {
        // Without a cut, queries read the end of each checkpoint.
        long cutMicros = manifest.cutMicros() == Long.MIN_VALUE ? TableOrigin.UNSEEN - 1 : manifest.cutMicros();
        Catalog catalog = CatalogStore.decodeCatalog(manifest.catalog(), BackupManifest.CATALOG_KEY);
        Map<String, BackupManifest.SourceCut> cutsBySourceId = new HashMap<>();
        manifest.sources().forEach(cut -> cutsBySourceId.put(Integer.toString(cut.sourceId()), cut));
        Map<Integer, Map<Integer, TableState>> statesBySourceId = new HashMap<>();
        ObjectCopier.runInParallel(
                        List.copyOf(cutsBySourceId.keySet()),
                        sourceId -> readStates(Objects.requireNonNull(cutsBySourceId.get(sourceId)), cutMicros, reader))
                .forEach((sourceId, states) -> statesBySourceId.put(Integer.valueOf(sourceId), states));
        return classifyTables(catalog, cutMicros, statesBySourceId);
    }

    boolean hasTransientCause() {
        return incompleteTables.stream().anyMatch(IncompleteTable::isTransient);
    }

    boolean hasCompleteCopy(IncompleteTable table) {
        return completeTables.stream().anyMatch(table::matchesTable);
    }

    private static Map<Integer, TableState> readStates(
            BackupManifest.SourceCut cut, long cutMicros, ObjectCopier.ChunkReader reader)
            throws IOException, InterruptedException {
        String checkpointName = SourceEntryCodec.decodeSnapshot(cut.snapshot()).checkpointName();
        return checkpointName == null
                ? Map.of()
                : CheckpointTableStates.readStates(
                        key -> ObjectCopier.readObject(reader, key, content -> content.toArray(ValueLayout.JAVA_BYTE)),
                        cut.sourceId(),
                        checkpointName,
                        cutMicros);
    }

    private static BackupCompleteness classifyTables(
            Catalog catalog, long cutMicros, Map<Integer, Map<Integer, TableState>> statesBySourceId) {
        List<SourceDefinition> sources = catalog.sources().values().stream()
                .filter(source -> !source.staged())
                .toList();
        List<TableSchema> completeTables = new ArrayList<>();
        List<IncompleteTable> incompleteTables = new ArrayList<>();
        for (TableDefinition table : catalog.tables().values()) {
            TableSchema schema = HiddenColumns.removeFrom(table.schema());
            TableOrigin origin = catalog.bindings().getOrigin(schema.id());
            if (origin.isHiddenFrom(sources)) {
                continue;
            }
            List<Integer> columnIds =
                    schema.columns().stream().map(ColumnSchema::id).toList();
            List<SourceDefinition> readSources = sources.stream()
                    .filter(source ->
                            table.referenceSourceName() == null || source.name().equals(table.referenceSourceName()))
                    .toList();
            Map<Integer, String> problems = BindingChecker.findProblems(catalog, schema, columnIds, readSources);
            String sourceName = null;
            boolean isTransient = false;
            for (SourceDefinition source : readSources) {
                TableState state = statesBySourceId
                        .getOrDefault(source.id(), Map.of())
                        .getOrDefault(schema.id(), TableState.READY);
                boolean precedesDefinition = cutMicros < origin.getValidFromMicros(source.id(), schema, columnIds);
                if (precedesDefinition || state != TableState.READY || problems.containsKey(source.id())) {
                    sourceName = source.name();
                    isTransient |= precedesDefinition || state == TableState.LOADING;
                }
            }
            if (sourceName == null) {
                completeTables.add(schema);
            } else {
                incompleteTables.add(new IncompleteTable(schema, origin.formerTableIds(), sourceName, isTransient));
            }
        }
        return new BackupCompleteness(completeTables, incompleteTables);
    }
}
