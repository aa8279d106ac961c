package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.ReleasedName;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.PublishedTables;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeModifiers;
import io.livemirror.definition.ddl.SourceStatements;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Matches a source's published tables with the mirrored tables, in one edit of the catalog. A name decides before an OID,
 * because the shards share only names. The first shard that renames a table renames the mirrored one.
 */
public final class PublicationReconciler {
    private static final String UNPUBLISHED =
            "it is no longer published; publish it again, drop the mirrored table, or run RELOAD TABLE to remove this source's rows";
    private static final String ATTACHED =
            "it has become a partition, so its parent has its rows; detach it to publish it again, drop the mirrored table, or run RELOAD TABLE to remove this source's rows";

    /**
     * What a source has read, and its state before that.
     *
     * @param mappings by the tables' names on the source
     * @param previousCatalog the catalog that {@code mappings} were derived from, before its edit, if that is known
     * @param transientNames by table OID and column number, a name that the stream has shown and no reading saw
     * @param reloadCounts gives the number of RELOAD TABLE statements so far for a mirrored table's id
     * @param hasIrreplaceableRows tests whether a mirrored table can have rows of a source that cannot load them again
     * @param isStreamCurrent whether the stream has passed the reading that {@code mappings} come from
     * @param vanishedOids the mapped tables that the session's first reading lacked, so that their last DDL is unknown
     * @param nextMicros no lower than the timestamp of the log's transaction that will apply the results
     */
    public record Input(
            int sourceId,
            PublishedTables publication,
            MemberSizes sizes,
            Map<String, TableMapping> mappings,
            @Nullable Catalog previousCatalog,
            Map<Integer, Map<Integer, String>> transientNames,
            IntUnaryOperator reloadCounts,
            IntPredicate hasIrreplaceableRows,
            PushedBindings.ValueCounter valueCounter,
            ValueChecker valueChecker,
            CopyFinder copyFinder,
            ColumnFill.Preparer fillPreparer,
            boolean isStreamCurrent,
            Set<Integer> vanishedOids,
            LongSupplier nextMicros) {}

    /** Reads the mirror. */
    @FunctionalInterface
    public interface ValueChecker {
        /** Returns whether the sources that cannot reload have only texts in a column that {@code type} would store too. */
        boolean hasOnlyValidValues(TableSchema table, int columnId, DataType type);
    }

    /** Reads the source's mirrored rows. */
    @FunctionalInterface
    public interface CopyFinder {
        /** Returns the {@code candidateIds} that equal {@code columnId} in every row, or none if it has no value or cannot be read. */
        Set<Integer> findCopies(int tableId, int columnId, Set<Integer> candidateIds);
    }

    /** The new mapping, and why the rows must be loaded again, or null if they need not be. */
    public record Result(TableMapping mapping, @Nullable String reloadCause, List<ColumnFill> fills) {
        Result(TableMapping mapping) {
            this(mapping, null, List.of());
        }
    }

    private final Input input;
    private final CatalogEditor editor;
    private final Catalog base;
    private final RemovedTables removedTables;
    private final boolean hasSameSources;
    private final Set<String> workTableNames;
    private final Map<Integer, TableMapping> mappingsByOid;
    private final Map<Integer, Integer> tableIdsByOid = new HashMap<>();
    private final Set<Integer> claimedTableIds = new HashSet<>();

    /** The mirrored tables whose rows from this source now fill another, into which its peers have renamed theirs. */
    private final Set<Integer> mergedTableIds = new HashSet<>();

    private final Map<String, Result> results = new TreeMap<>();

    private PublicationReconciler(Input input, CatalogEditor editor, RemovedTables removedTables) {
        this.input = input;
        this.removedTables = removedTables;
        this.editor = editor;
        base = editor.getCatalog();
        workTableNames = input.publication.listWorkTableNames();
        hasSameSources =
                input.previousCatalog != null && input.previousCatalog.sources().equals(base.sources());
        mappingsByOid = TableMapping.mapByOid(input.mappings.values());
    }

    /** Returns the results by the tables' names on the source. The source must remove its rows of any other mirrored table. */
    public static Map<String, Result> reconcileTables(Input input, CatalogEditor editor) {
        PushedBindings.recordBindings(input, editor);
        removeStagedNamesakes(input, editor);
        RemovedTables removedTables = new RemovedTables(input, editor.getCatalog());
        ExcludedSuccessors.extendExclusions(input, editor, removedTables);
        return new PublicationReconciler(input, editor, removedTables).reconcile();
    }

    /** A table that only staged sources have must not keep an active source's table from its new name. They load that one instead. */
    private static void removeStagedNamesakes(Input input, CatalogEditor editor) {
        Catalog catalog = editor.getCatalog();
        SourceDefinition source = catalog.sources().get(input.sourceId);
        if (source == null || source.staged()) {
            return;
        }
        Map<Integer, PublishedTable> tablesByOid = AffectedTables.mapTablesByOid(input.publication);
        input.mappings.forEach((name, mapping) -> {
            PublishedTable table = tablesByOid.get(mapping.source().oid());
            TableDefinition mirrored = catalog.tables().get(mapping.tableId());
            if (table == null
                    || table.formatName().equals(name)
                    || mirrored == null
                    || !BindingRegistry.formatName(mirrored.schema()).equals(name)) {
                return;
            }
            TableDefinition namesake = catalog.findTable(table.schemaName(), table.name());
            int namesakeId = namesake == null ? 0 : namesake.schema().id();
            TableOrigin staged = catalog.bindings().getOrigin(namesakeId);
            if (staged.createdStaged()
                    && !input.hasIrreplaceableRows.test(namesakeId)
                    && TableReplacement.removeUnreferencedTable(editor, namesakeId)) {
                TableOrigin.Builder origin =
                        new TableOrigin.Builder(editor.getBindings().getOrigin(mapping.tableId()), catalog);
                for (int stagedId : new TableOrigin.Builder(staged, catalog).bindings.keySet()) {
                    SourceDefinition stagedSource =
                            Objects.requireNonNull(catalog.sources().get(stagedId));
                    if (stagedSource.origin() == null || stagedSource.finished()) {
                        continue;
                    }
                    origin.validFromMicros.put(stagedId, TableOrigin.UNSEEN);
                    origin.bindings.putIfAbsent(
                            stagedId, new TableBinding(table.formatName(), List.of(), Set.of(), Set.of(), null, true));
                }
                editor.putOrigin(mapping.tableId(), origin.build());
            }
        });
    }

    private Map<String, Result> reconcile() {
        if (!base.sources().containsKey(input.sourceId)) {
            throw new CancellationException("the source was dropped");
        }
        LabelLineage.updateViews(input, editor);
        List<PublishedTable> tables = new ArrayList<>(input.publication.tables());
        // Earlier releases mirrored these as tables of their own, which must stay current.
        input.publication.partitions().stream()
                .filter(this::isMirroredPartition)
                .forEach(tables::add);
        tables.stream()
                .filter(table -> isExcluded(table.formatName()))
                .forEach(table -> results.put(table.formatName(), new Result(createExcludedMapping(table))));
        tables.removeIf(table -> isExcluded(table.formatName()));
        tables.forEach(this::claimNamesake);
        tables.stream().filter(table -> !isRenamed(table)).forEach(this::claimPreviousTable);
        claimByName(tables.stream()
                .filter(table -> !tableIdsByOid.containsKey(table.oid()))
                .toList());
        tables.forEach(this::claimPreviousTable);
        tables.stream().filter(table -> !tableIdsByOid.containsKey(table.oid())).forEach(this::claimByFormerName);
        for (PublishedTable table : tables) {
            int previousId = getPreviousTableId(table);
            int tableId = tableIdsByOid.getOrDefault(table.oid(), previousId);
            if ((!isRenamed(table) && previousId == 0) || tableId == previousId || wasUnmirrorable(table)) {
                continue;
            }
            if (isRenamed(table) && repeatsRename(table, tableId)) {
                mergedTableIds.add(previousId);
            } else {
                moveExclusions(table, tableId);
                GrantRevoker.restrictTable(editor, base, input.sourceId, previousId, tableId);
            }
        }
        tables.forEach(this::restrictParent);
        tables.stream()
                .filter(table -> removedTables.isReturning(table) && tableIdsByOid.containsKey(table.oid()))
                .forEach(table -> moveExclusions(table, Objects.requireNonNull(tableIdsByOid.get(table.oid()))));
        // Renames come first, because they free names.
        tables.sort(Comparator.comparing(table -> !tableIdsByOid.containsKey(table.oid())));
        tables.forEach(table -> results.put(table.formatName(), reconcileTable(table)));
        results.values().stream()
                .map(Result::mapping)
                .filter(mapping -> mapping.tableId() != 0)
                .forEach(mapping -> removedTables.restrictGrants(
                        editor, mapping, !listPeerNames(mapping.tableId()).isEmpty()));
        input.mappings.forEach((name, mapping) -> {
            if (!results.containsKey(name) && !isExcluded(name)) {
                handleUnpublished(name, mapping);
            }
        });
        releaseOtherTables();
        ExchangedTables.followExchanges(input, editor, results);
        new UnprovenTables(input, base, removedTables).refuseUnprovenTables(editor, results.values());
        recordReplacements();
        removedTables.updateHistory(editor, results.values());
        LabelLineage.updateWritableTables(input, base, editor);
        return results;
    }

    /** Under a name that no mirrored table has, only the mapping recalls the columns that an operator has dropped. */
    private TableMapping createExcludedMapping(PublishedTable table) {
        TableMapping previous = mappingsByOid.get(table.oid());
        boolean hasExclusions = previous != null
                && previous.tableId() == 0
                && !previous.columnIds().isEmpty();
        Map<Integer, Integer> columnIds = new HashMap<>();
        if (findNamesakeId(table) == 0 && (previous == null || hasExclusions || isRenamed(table))) {
            Set<String> names = listExcludedNames(table, previous);
            // A new column can be a copy of an excluded one.
            table.columns().stream()
                    .filter(column -> names.contains(column.name())
                            || (previous != null
                                    && hasExclusions
                                    && previous.source().findColumn(column.number()) == null))
                    .forEach(column -> columnIds.put(column.number(), 0));
        }
        return TableMapping.createUnmirrored(table, null).withSource(table, columnIds);
    }

    /** A mirrored table follows a name, so a later grant on it must not open the rows of its source's former table. */
    private void recordReplacements() {
        if (isStaged()) {
            return;
        }
        Catalog edited = editor.getCatalog();
        Map<Integer, PublishedTable> tablesById = new HashMap<>();
        results.values().forEach(result -> tablesById.put(result.mapping.tableId(), result.mapping.source()));
        for (TableMapping previous : input.mappings.values()) {
            int tableId = TableReplacement.findCurrentId(edited, previous.tableId());
            PublishedTable table = tablesById.get(tableId);
            if (tableId != 0
                    && !previous.hasDiscardedOid()
                    && (table == null
                            || (table.oid() != previous.source().oid()
                                    && !isMember(previous.source(), Stream.of(table))))) {
                editor.setBindings(
                        editor.getBindings().withReplacement(tableId, input.sourceId, table == null ? 0 : table.oid()));
            }
        }
    }

    /** Handles the mirrored tables that have become members of {@code parent}, if that is mirrored already. */
    private void restrictParent(PublishedTable parent) {
        Integer parentId = tableIdsByOid.get(parent.oid());
        if (parentId != null && !isStaged()) {
            listFormerTableIds(parent, parentId)
                    .forEach(formerId -> GrantRevoker.restrictParent(editor, base, formerId, parentId));
        }
    }

    /** Returns the mirrored tables that had the rows of the new members of {@code parent}: their own, or another parent. */
    private List<Integer> listFormerTableIds(PublishedTable parent, int parentId) {
        TableMapping previous = mappingsByOid.get(parent.oid());
        return parent.hierarchy().members().keySet().stream()
                .filter(memberOid -> previous == null
                        || !previous.source().hierarchy().members().containsKey(memberOid))
                .flatMap(memberOid -> input.mappings.values().stream()
                        .filter(mapping -> mapping.source().oid() == memberOid.intValue()
                                || mapping.source().hierarchy().members().containsKey(memberOid)))
                .map(this::findCurrentTableId)
                .filter(formerId -> formerId != 0 && formerId != parentId)
                .distinct()
                .toList();
    }

    private Set<String> listMemberExclusions(PublishedTable parent, int parentId) {
        Set<String> names = removedTables.listMemberExclusions(parent, parentId);
        listFormerTableIds(parent, parentId)
                .forEach(formerId -> names.addAll(MemberExclusions.listInheritedNames(
                        parent, base.bindings().getOrigin(formerId), input.sourceId)));
        TableMapping previous = mappingsByOid.get(parent.oid());
        if (previous != null && parent.isParent()) {
            names.addAll(MemberExclusions.listMergedNames(parent, previous, input.mappings.values()));
        }
        return names;
    }

    private boolean isMirroredPartition(PublishedTable table) {
        TableMapping previous = mappingsByOid.get(table.oid());
        return base.findTable(table.schemaName(), table.name()) != null
                && (previous == null
                        ? input.mappings.isEmpty()
                        : previous.source().membership().equals(table.membership()));
    }

    private boolean isRenamed(PublishedTable table) {
        TableMapping previous = mappingsByOid.get(table.oid());
        return previous != null && !previous.source().formatName().equals(table.formatName());
    }

    /** No role can have a grant on such a table, as on a copy without a key. It counts as a new table. */
    private boolean wasUnmirrorable(PublishedTable table) {
        TableMapping previous = mappingsByOid.get(table.oid());
        return previous != null && previous.tableId() == 0 && previous.problem() != null;
    }

    private int getPreviousTableId(PublishedTable table) {
        TableMapping previous = mappingsByOid.get(table.oid());
        return previous == null ? 0 : findCurrentTableId(previous);
    }

    /** Another source can have replaced the mirrored table. */
    private int findCurrentTableId(TableMapping mapping) {
        return TableReplacement.findCurrentId(base, mapping.tableId());
    }

    /** Gives a table the mirrored table that stands for its name, even if another of the source's tables has filled that. */
    private void claimNamesake(PublishedTable table) {
        int previousId = getPreviousTableId(table);
        TableDefinition previous = base.tables().get(previousId);
        boolean isNewName = previous == null || isRenamed(table);
        int namesakeId = previous != null
                        && BindingRegistry.formatName(previous.schema()).equals(table.formatName())
                ? previousId
                : findNamesakeId(table);
        TableOrigin origin = base.bindings().getOrigin(namesakeId);
        boolean isSourceName = origin.groups().stream()
                .anyMatch(group -> group.binding().name().equals(table.formatName()));
        // Such a source is about to rename this table as its peers have, which then needs no load.
        boolean isAwaited = origin.awaitedSourceIds().contains(input.sourceId)
                && listPeerNames(previousId).stream().anyMatch(name -> !name.equals(table.formatName()));
        if (isNewName
                ? isSourceName || origin.formerNames().contains(table.formatName())
                : isSourceName && !isAwaited) {
            claimTable(table, namesakeId);
        }
        ReleasedName released = isNewName ? NameSuccession.findReleasedName(base, table) : null;
        if (released != null && released.isAliased() && namesakeId == 0) {
            claimTable(table, TableReplacement.findCurrentId(base, released.tableId()));
        }
    }

    private void claimPreviousTable(PublishedTable table) {
        if (!isRenamed(table) || !base.bindings().droppedTables().containsKey(table.formatName())) {
            claimTable(table, getPreviousTableId(table));
        }
    }

    /** RELOAD TABLE declares that tables which the shards have renamed differently are unrelated. */
    private boolean isSplitByReload(PublishedTable table) {
        TableMapping previous = mappingsByOid.get(table.oid());
        int tableId = getPreviousTableId(table);
        return previous != null
                && tableId != 0
                && previous.reloadCount() != input.reloadCounts.applyAsInt(tableId)
                && tableId != findNamesakeId(table)
                && MirroredTable.hasDivergentNames(
                        new TableOrigin.Builder(base.bindings().getOrigin(tableId), base), table.formatName());
    }

    private SortedMap<Integer, Integer> findTableIds(PublishedTable table) {
        return base.bindings().findTableIds(table.formatName(), base.sources().keySet());
    }

    private void claimByName(List<PublishedTable> tables) {
        for (PublishedTable table : tables) {
            int namesakeId = findNamesakeId(table);
            // An operator can have given the name to another of the dropped source's tables.
            if (getPreviousTableId(table) == 0
                    && findTableIds(table).isEmpty()
                    && (namesakeId == 0
                            || !base.bindings()
                                    .getOrigin(namesakeId)
                                    .droppedSourceNames()
                                    .isEmpty())) {
                claimTable(table, base.bindings().findDroppedSourceTableId(table.formatName()));
            }
        }
        for (PublishedTable table : tables) {
            claimTable(
                    table,
                    findTableIds(table).containsValue(findNamesakeId(table))
                                    || getPreviousTableId(table) == findNamesakeId(table)
                            ? findNamesakeId(table)
                            : 0);
        }
        for (PublishedTable table : tables) {
            findTableIds(table).values().forEach(tableId -> claimTable(table, tableId));
            claimTable(table, findNamesakeId(table));
        }
    }

    private int findNamesakeId(PublishedTable table) {
        TableDefinition namesake = base.findTable(table.schemaName(), table.name());
        return namesake == null ? 0 : namesake.schema().id();
    }

    /** Returns whether other shards have renamed a table as this one was, and so given the name to {@code tableId}. */
    private boolean repeatsRename(PublishedTable table, int tableId) {
        TableOrigin origin = base.bindings().getOrigin(tableId);
        return origin.formerNames()
                        .contains(Objects.requireNonNull(mappingsByOid.get(table.oid()))
                                .source()
                                .formatName())
                && input.mappings.values().stream().noneMatch(mapping -> mapping.tableId() == tableId);
    }

    /**
     * Handles a table that is new to this source, and that the other shards have already swapped in. Unless the mirrored table
     * awaits this source, the two can share only a temporary name.
     */
    private void claimByFormerName(PublishedTable table) {
        if (!base.bindings().droppedTables().containsKey(table.formatName())) {
            base.bindings().origins().forEach((tableId, origin) -> {
                if (origin.formerNames().contains(table.formatName())
                        && origin.findBinding(input.sourceId) == null
                        && origin.awaitedSourceIds().contains(input.sourceId)) {
                    claimTable(table, tableId);
                }
            });
        }
    }

    private void claimTable(PublishedTable table, int tableId) {
        if (base.tables().containsKey(tableId)
                && !tableIdsByOid.containsKey(table.oid())
                && !(tableId == getPreviousTableId(table) && isSplitByReload(table))
                && claimedTableIds.add(tableId)) {
            tableIdsByOid.put(table.oid(), tableId);
        }
    }

    private Result reconcileTable(PublishedTable table) {
        TableMapping previous = mappingsByOid.get(table.oid());
        Integer tableId = tableIdsByOid.get(table.oid());
        if (previous != null && Objects.equals(tableId, previous.tableId()) && isUnchanged(table, previous)) {
            return new Result(previous);
        }
        if (tableId == null) {
            if (isDropped(table, previous)) {
                return new Result(TableMapping.createUnmirrored(table, null));
            }
            try {
                tableId = createTable(table, previous);
            } catch (LivemirrorException exception) {
                return new Result(TableMapping.createUnmirrored(table, exception.getMessage()));
            }
        }
        boolean wasMember = (previous == null || ATTACHED.equals(previous.problem()))
                ? isMember(table, input.mappings.values().stream().map(TableMapping::source))
                : previous.wasMember();
        return new TableReconciler(input, editor, tableId, table, listMemberExclusions(table, tableId))
                .reconcileTable(previous, wasMember);
    }

    /** Every source reconciles after each change to the catalog, while its stream waits, so this must spare most tables. */
    private boolean isUnchanged(PublishedTable table, TableMapping previous) {
        Catalog old = input.previousCatalog;
        int tableId = previous.tableId();
        return old != null
                && hasSameSources
                && previous.problem() == null
                && previous.ambiguousXid() == 0
                && previous.staleColumnIds().isEmpty()
                && previous.source().equals(table)
                && previous.reloadCount() == input.reloadCounts.applyAsInt(tableId)
                && Objects.equals(old.tables().get(tableId), base.tables().get(tableId))
                && old.bindings().getOrigin(tableId).equals(base.bindings().getOrigin(tableId));
    }

    /** A table that an operator has dropped stays dropped under a new name too, and so do its detached partitions. */
    private boolean isDropped(PublishedTable table, @Nullable TableMapping previous) {
        Map<String, Set<String>> dropped = base.bindings().droppedTables();
        String formerName = previous == null
                ? removedTables.findOmittedName(table)
                : previous.source().formatName();
        Set<String> formerExclusions =
                formerName == null || succeedsMirroredTable(table) ? null : dropped.get(formerName);
        if (previous != null
                && previous.tableId() != 0
                && !base.tables().containsKey(previous.tableId())
                && base.bindings().origins().values().stream()
                        .allMatch(origin -> origin.findBinding(input.sourceId) == null)
                && !isUnpublished(previous)) {
            // For an earlier release, the mapping of a table that no longer exists was the record of the drop.
            formerExclusions = Objects.requireNonNullElse(formerExclusions, Set.of());
        }
        if (input.mappings.values().stream()
                .map(TableMapping::source)
                .anyMatch(parent -> parent.isPartitioned()
                        && dropped.containsKey(parent.formatName())
                        && isMember(table, Stream.of(parent)))) {
            formerExclusions = Set.of();
        }
        if (formerExclusions != null) {
            editor.setBindings(editor.getBindings().withDroppedTable(table.formatName(), formerExclusions));
        }
        return formerExclusions != null || dropped.containsKey(table.formatName());
    }

    private boolean succeedsMirroredTable(PublishedTable table) {
        ReleasedName released = NameSuccession.findReleasedName(base, table);
        return released != null && isRenamed(table);
    }

    private int createTable(PublishedTable table, @Nullable TableMapping previous) {
        if (table.keyProblem() != null && !table.hasPublishedKey()) {
            throw new LivemirrorException(SqlState.INVALID_TABLE_DEFINITION, "it " + table.keyProblem());
        }
        Set<String> excludedNames = listExcludedNames(table, previous);
        int tableId = SourceStatements.createPublishedTable(editor, table.createSchema(excludedNames), isStaged())
                .schema()
                .id();
        TableOrigin.Builder origin =
                new TableOrigin.Builder(editor.getBindings().getOrigin(tableId), base);
        // These sources keep the table's rows in another mirrored table until they run the same migration.
        origin.awaitedSourceIds.addAll(findTableIds(table).keySet());
        TableDefinition predecessor = base.tables().get(getPreviousTableId(table));
        if (previous != null && predecessor != null && !isSplitByReload(table)) {
            editor.putTable(Objects.requireNonNull(editor.getCatalog().tables().get(tableId))
                    .withReferenceSource(predecessor.referenceSourceName()));
            origin.awaitedSourceIds.addAll(
                    new TableOrigin.Builder(base.bindings().getOrigin(findCurrentTableId(previous)), base)
                            .bindings.keySet());
        }
        origin.excludedColumnNames.addAll(excludedNames);
        editor.putOrigin(tableId, origin.build());
        // Default rights must not reach the rows that another mirrored table has had.
        input.mappings.values().stream()
                .filter(mapping -> mapping.tableId() != 0
                        && (mapping.source().oid() == table.oid()
                                || isMember(table, Stream.of(mapping.source()))
                                || gainsMember(table, mapping.source())))
                .forEach(mapping -> {
                    GrantRevoker.restrictTable(editor, base, input.sourceId, findCurrentTableId(mapping), tableId);
                    if (!base.schemaNames().contains(table.schemaName())) {
                        editor.addSuccessorSchema(
                                table.schemaName(), mapping.source().schemaName());
                    }
                });
        return tableId;
    }

    /** Keeps the excluded columns of {@code table} out of the existing mirrored table {@code tableId}, to which its rows move. */
    private void moveExclusions(PublishedTable table, int tableId) {
        TableOrigin.Builder origin =
                new TableOrigin.Builder(editor.getBindings().getOrigin(tableId), base);
        if (origin.excludedColumnNames.addAll(listExcludedNames(table, mappingsByOid.get(table.oid())))) {
            editor.putOrigin(tableId, origin.build());
        }
    }

    /** A new mirrored table omits the columns that an operator has dropped from the tables which had or have its rows. */
    private Set<String> listExcludedNames(PublishedTable table, @Nullable TableMapping previous) {
        List<TableMapping> predecessors = new ArrayList<>(input.mappings.values().stream()
                .filter(mapping -> isMember(table, Stream.of(mapping.source()))
                        || (previous == null && gainsMember(table, mapping.source())))
                .toList());
        input.publication.tables().stream()
                .filter(parent -> isMember(table, Stream.of(parent)) && mappingsByOid.containsKey(parent.oid()))
                .forEach(parent -> predecessors.add(mappingsByOid.get(parent.oid())));
        Set<String> names = new HashSet<>(removedTables.listExcludedNames(table));
        if (previous != null) {
            predecessors.add(previous);
            table.columns().stream()
                    .filter(column -> Objects.equals(previous.columnIds().get(column.number()), 0))
                    .forEach(column -> names.add(column.name()));
        }
        for (TableMapping mapping : predecessors) {
            // A table in excluded_tables fills no mirrored table.
            TableOrigin origin = base.bindings()
                    .getOrigin(mapping.tableId() == 0 ? findNamesakeId(mapping.source()) : findCurrentTableId(mapping));
            names.addAll(MemberExclusions.listInheritedNames(table, origin, input.sourceId));
        }
        return names;
    }

    private void handleUnpublished(String name, TableMapping mapping) {
        int tableId = findCurrentTableId(mapping);
        if (tableId == 0 || !claimedTableIds.add(tableId)) {
            return;
        }
        TableOrigin.Builder origin =
                new TableOrigin.Builder(editor.getBindings().getOrigin(tableId), base);
        // Partition rotation leaves a table alone for a moment, before it is attached or after it is detached.
        List<PublishedTable> published = input.publication.tables();
        boolean wasMember = mapping.wasMember()
                || isMember(mapping.source(), input.mappings.values().stream().map(TableMapping::source));
        boolean isAttached = isMember(mapping.source(), published.stream().filter(PublishedTable::isPartitioned));
        String problem = isAttached ? ATTACHED : UNPUBLISHED;
        boolean isMerged = mergedTableIds.contains(tableId);
        boolean isFilledByPeer = !listPeerNames(tableId).isEmpty();
        // Release 0.5.0 mirrored an excluded table of a Kafka source under its full name, which SQL cannot spell.
        boolean hasExcludedName = isExcluded(
                BindingRegistry.formatName(mapping.source().schemaName(), (String) TypeModifiers.applyModifiers(
                        DataType.NAME, mapping.source().name(), true)));
        if ((isAttached
                        || isMerged
                        || hasExcludedName
                        || (wasMember && !isMember(mapping.source(), published.stream())))
                && !problem.equals(mapping.problem())
                && !isFilledByPeer
                && !input.hasIrreplaceableRows.test(tableId)
                && TableReplacement.removeUnreferencedTable(editor, tableId)) {
            return;
        }
        if (input.reloadCounts.applyAsInt(tableId) == mapping.reloadCount()
                && !(isMerged && isFilledByPeer)
                && !hasExcludedName) {
            origin.bindings.put(
                    input.sourceId,
                    origin.bindings
                            .getOrDefault(input.sourceId, TableBinding.NONE)
                            .withProblem(name, problem, false));
            editor.putOrigin(tableId, origin.build());
            results.put(name, new Result(mapping.withProblem(tableId, problem)));
        }
    }

    /** Removes the source from each table that it does not fill. */
    private void releaseOtherTables() {
        Set<Integer> mappedIds = results.values().stream()
                .map(result -> result.mapping.tableId())
                .collect(Collectors.toSet());
        editor.getBindings().origins().forEach((tableId, stored) -> {
            if (!mappedIds.contains(tableId)) {
                TableOrigin.Builder origin = new TableOrigin.Builder(stored, base);
                origin.validFromMicros.remove(input.sourceId, TableOrigin.UNSEEN);
                TableBinding removed = origin.bindings.remove(input.sourceId);
                if (removed != null) {
                    TableDefinition table = base.tables().get(tableId);
                    if (table != null && !isStaged()) {
                        table.schema().columns().stream()
                                .filter(removed::hasType)
                                .forEach(column -> origin.outdatedTypeColumnIds.add(column.id()));
                    }
                    // Otherwise the mirrored table would seem to have a name that an operator chose.
                    if (!origin.bindings.isEmpty()
                            && origin.bindings.values().stream()
                                    .noneMatch(binding -> binding.name().equals(removed.name()))) {
                        origin.formerNames.add(removed.name());
                    }
                    origin.validFromMicros.merge(input.sourceId, input.nextMicros.getAsLong(), Math::max);
                }
                editor.putOrigin(tableId, origin.build());
            }
        });
    }

    /** Returns the names of the tables from which other sources fill the mirrored table. */
    private List<String> listPeerNames(int tableId) {
        return base.bindings().getOrigin(tableId).groups().stream()
                .filter(group -> group.binding().published()
                        && group.sourceIds().stream()
                                .anyMatch(id ->
                                        id != input.sourceId && base.sources().containsKey(id)))
                .map(group -> group.binding().name())
                .toList();
    }

    static boolean isUnpublished(TableMapping mapping) {
        return UNPUBLISHED.equals(mapping.problem()) || ATTACHED.equals(mapping.problem());
    }

    private boolean isExcluded(String name) {
        SourceOrigin origin =
                Objects.requireNonNull(base.sources().get(input.sourceId)).origin();
        return workTableNames.contains(name)
                || (origin != null && origin.excludedTables().contains(name));
    }

    private boolean isStaged() {
        return Objects.requireNonNull(base.sources().get(input.sourceId)).staged();
    }

    /** Returns whether {@code parent} has {@code table} or one of its members as a member. */
    private static boolean gainsMember(PublishedTable parent, PublishedTable table) {
        return parent.isParent()
                && Arrays.stream(table.listRelationOids())
                        .anyMatch(parent.hierarchy().members()::containsKey);
    }

    private static boolean isMember(PublishedTable table, Stream<PublishedTable> parents) {
        return parents.anyMatch(
                parent -> parent.hierarchy().members().containsKey(Integer.toUnsignedLong(table.oid())));
    }
}
