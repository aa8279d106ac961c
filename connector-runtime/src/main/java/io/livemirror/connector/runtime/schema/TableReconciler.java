package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.RowMask;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Result;
import io.livemirror.connector.runtime.schema.TableMapping.Layout;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.OpaqueType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.ddl.InitialBindings;
import io.livemirror.definition.ddl.OrphanedTables;
import io.livemirror.definition.ddl.TypeWidening;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Alters a mirrored table to follow one source's table, records the source's binding, and decides whether its rows are
 * still right. A type or a key that stored rows cannot follow replaces the mirrored table once it suits all shards.
 */
final class TableReconciler {
    private static final int MAX_OLD_LAYOUT_COUNT = 16;
    private static final int MAX_FINISHED_MASK_COUNT = 4;
    private static final Set<TypeKind> PARSED_KINDS =
            Set.of(TypeKind.MONEY, TypeKind.INET, TypeKind.CIDR, TypeKind.ENUM, TypeKind.ARRAY);
    private static final DataType UNCONVERTED_TYPE =
            OpaqueType.createUnnamed("text that a pushed or finished source has stored in another form");

    private static final String UNKNOWN_TIME_ZONE =
            "is a timestamp here and a timestamptz on another source, so its time zone is unknown; run the same migration on the other sources, or theirs on this one";

    private final Input input;
    private final CatalogEditor catalog;
    private final PublishedTable table;
    private final MirroredTable mirrored;
    private final Set<String> memberExclusions;
    private int tableId;
    private Set<Integer> keyColumnIds;
    private List<TableBinding> activeBindings = List.of();
    private boolean isReplaced;

    /** {@code memberExclusions} are the excluded columns of the table's new partitions and children. */
    TableReconciler(
            Input input, CatalogEditor catalog, int tableId, PublishedTable table, Set<String> memberExclusions) {
        this.memberExclusions = memberExclusions;
        this.input = input;
        this.catalog = catalog;
        this.tableId = tableId;
        this.table = table;
        mirrored = new MirroredTable(catalog.getCatalog(), tableId, input.sourceId());
        keyColumnIds = Set.copyOf(mirrored.definition.schema().keyColumnIds());
    }

    /** {@code sameRelation} is the source's previous mapping with the table's OID. */
    Result reconcileTable(@Nullable TableMapping sameRelation, boolean wasMember) {
        boolean isContinued = sameRelation != null
                && (sameRelation.tableId() == tableId
                        || mirrored.origin.formerTableIds.contains(sameRelation.tableId()));
        TableMapping previous = isContinued ? sameRelation : null;
        try {
            return mapTable(
                    previous,
                    wasMember,
                    sameRelation == null && mirrored.oldBinding.columns().isEmpty());
        } catch (LivemirrorException exception) {
            return recordProblem(previous, exception.getMessage());
        }
    }

    private Result mapTable(@Nullable TableMapping previous, boolean wasMember, boolean isNewTable) {
        if (!catalog.getBindings().origins().containsKey(tableId)) {
            InitialBindings.excludeFormerColumns(
                    mirrored.origin,
                    mirrored.definition,
                    table.columns().stream().map(PublishedColumn::name).toList());
        }
        NameSuccession succession = new NameSuccession(catalog, input.sourceId(), mirrored, table);
        succession.followName();
        List<Integer> predecessorIds = listPredecessorIds();
        predecessorIds.forEach(this::inheritExclusions);
        boolean isUnseen = Objects.equals(mirrored.origin.validFromMicros.get(input.sourceId()), TableOrigin.UNSEEN);
        ColumnDefaults defaults = new ColumnDefaults(input, mirrored, table, previous);
        ColumnMatcher matcher = new ColumnMatcher(mirrored, table, previous, defaults);
        AmbiguousColumns ambiguous = new AmbiguousColumns(mirrored, previous);
        int reloadCount = input.reloadCounts().applyAsInt(tableId);
        if (previous != null && previous.reloadCount() != reloadCount) {
            matcher.separateColumns(ambiguous.listSeparableIds());
        }
        Map<Integer, String> transientNames = input.transientNames().getOrDefault(table.oid(), Map.of());
        // A pushed source can have filled the column that a new match would drop.
        Map<Integer, Integer> columnIds = matcher.matchColumns(
                transientNames.isEmpty() || input.hasIrreplaceableRows().test(tableId) ? Map.of() : transientNames);
        followColumnOrder(previous, columnIds);
        defaults.recordUnknownDefaults(columnIds);
        List<Integer> orphanedIds = mirrored.listOrphanedColumnIds(Set.copyOf(columnIds.values()));
        if (!orphanedIds.isEmpty()
                && mirrored.isAlterable()
                && !input.hasIrreplaceableRows().test(tableId)) {
            mirrored.releasedColumnIds.addAll(orphanedIds);
        }
        List<TableBinding> previousBindings = mirrored.listActiveBindings();
        putBinding(columnIds, Map.of(), null);
        activeBindings = mirrored.listActiveBindings();
        String problem = table.keyProblem() != null ? "it " + table.keyProblem() : followKey(columnIds);
        String renameProblem = UnprovenTables.findLevel4Problem(previous, reloadCount);
        problem = renameProblem == null ? problem : renameProblem;
        boolean isReloaded = previous != null && previous.reloadCount() != reloadCount;
        String exclusionProblem = MemberExclusions.findProblem(
                table, columnIds, memberExclusions, isReloaded ? TableBinding.NONE : mirrored.oldBinding);
        problem = exclusionProblem == null ? problem : exclusionProblem;
        Map<Integer, String> typeProblems = new HashMap<>();
        for (PublishedColumn column : table.columns()) {
            ColumnSchema target = mirrored.findColumn(columnIds.getOrDefault(column.number(), 0));
            String typeProblem = target == null ? null : followType(column, target, previous);
            if (target != null && typeProblem == null) {
                typeProblem = mirrored.isAlterable()
                        ? mergeTextTypes(target.id(), previousBindings, isAltered(column, previous))
                        : checkStagedType(column.type(), target);
            }
            ColumnSchema followed = target == null ? null : mirrored.findColumn(target.id());
            if (followed != null && mirrored.isAlterable() && hasSameText(column.type(), followed.type())) {
                mirrored.origin.outdatedTypeColumnIds.remove(followed.id());
            }
            if (target != null && typeProblem != null) {
                typeProblems.put(target.id(), typeProblem);
                if (problem == null && (keyColumnIds.contains(target.id()) || !mirrored.isAlterable())) {
                    problem = "column \"" + column.name() + "\" " + typeProblem;
                }
            }
        }
        Map<Integer, String> columnProblems = new HashMap<>(typeProblems);
        for (PublishedColumn column : table.columns()) {
            int columnId = columnIds.getOrDefault(column.number(), 0);
            String ambiguity = ambiguous.findProblem(column, columnId);
            if (ambiguity != null) {
                columnProblems.put(columnId, ambiguity);
            }
        }
        columnProblems.putAll(new UnprovenColumns(input, mirrored, table, columnIds).findProblems(previous));
        TableBinding binding = putBinding(columnIds, columnProblems, problem);
        mirrored.updateVisibleColumns(keyColumnIds);
        defaults.recordComputedDefaults(columnIds, keyColumnIds);
        // The source enforces NOT NULL. Here it would reject the whole source's batches during a migration.
        for (ColumnSchema column : mirrored.editor.getColumns()) {
            if (!column.nullable() && !keyColumnIds.contains(column.id())) {
                mirrored.editor.dropNotNull(column.name());
            }
        }
        if (mirrored.findMemberColumnId() != 0) {
            columnIds.put(PublishedColumn.TABLE_OID.number(), mirrored.findMemberColumnId());
        }

        List<Layout> layouts = new ArrayList<>(Layout.listCurrent(table));
        Set<Integer> staleColumnIds = new HashSet<>();
        int ambiguousXid = 0;
        List<Purge> purges = List.of();
        List<RemovedRange> ranges = List.of();
        List<ColumnFill> fills = new ArrayList<>();
        String reloadCause = "it is new, was replaced, or RELOAD TABLE was run";
        if (previous != null
                && previous.tableId() == tableId
                && previous.reloadCount() == reloadCount
                && !isReplaced
                && !isUnseen) {
            ChangeClassifier classifier = new ChangeClassifier(previous, table, input.sizes(), this::canMask);
            reloadCause = classifier.findReloadCause();
            for (PublishedColumn column : table.columns()) {
                ColumnSchema target = mirrored.findColumn(columnIds.getOrDefault(column.number(), 0));
                if (reloadCause == null
                        && target != null
                        && !typeProblems.containsKey(target.id())
                        && !matcher.addFill(column, target, fills)) {
                    reloadCause = "its rows have other values than the mirrored column \"" + column.name() + "\"";
                }
            }
            if (reloadCause == null) {
                reloadCause = addOldLayouts(
                        layouts, input.isStreamCurrent() ? Layout.listCurrent(previous.source()) : previous.layouts());
            }
            // A change from before the addition of a column would not get a constant that is filled in now.
            if (fills.stream().anyMatch(fill -> fill.fromColumnId() == 0)) {
                layouts.retainAll(Layout.listCurrent(table));
            }
            ambiguousXid = classifier.findAmbiguousXid(input.isStreamCurrent() ? 0 : previous.ambiguousXid());
            purges = classifier.listPurges();
            ranges = classifier.listRemovedRanges(input.nextMicros().getAsLong());
            staleColumnIds.addAll(previous.staleColumnIds());
            staleColumnIds.addAll(previous.columnIds().values());
            staleColumnIds.removeIf(
                    columnId -> columnIds.containsValue(columnId) || mirrored.findColumn(columnId) == null);
        }
        staleColumnIds.addAll(typeProblems.keySet());
        boolean isLoaded = previous != null && previous.isLoaded() && reloadCause == null && problem == null;
        if (reloadCause == null && !isLoaded && !(purges.isEmpty() && ranges.isEmpty() && fills.isEmpty())) {
            reloadCause = "its rows changed during its load";
        } else if (isLoaded && !fills.isEmpty() && !input.fillPreparer().prepareFills(tableId, fills)) {
            reloadCause = "a migration replaced the values of a column, and they could not be updated in place";
            isLoaded = false;
        }
        updateMasks(isLoaded ? ranges : List.of());
        new ColumnGrantUpdater(tableId, input.sourceId(), mirrored.origin.bindings, matcher.getLineage())
                .updateRoles(catalog, isNewTable);
        storeTable(isUnseen
                || !fills.isEmpty()
                || (!isLoaded && !mirrored.oldBinding.columns().equals(binding.columns())));
        for (PublishedColumn column : input.sizes().renamedColumns().getOrDefault(table.oid(), List.of())) {
            matcher.getLineage().addNewSuccessor(column.name(), columnIds.getOrDefault(column.number(), 0));
        }
        matcher.getLineage().updateViews(catalog, tableId, input.sourceId(), input.copyFinder());
        matcher.getLineage().updateIdentities(catalog, tableId, input.sourceId());
        succession.updateReferences(tableId);
        predecessorIds.forEach(id -> OrphanedTables.awaitRename(catalog, input.sourceId(), tableId, id));
        TableMapping mapping = new TableMapping(
                table,
                tableId,
                columnIds,
                layouts,
                reloadCount,
                true,
                problem,
                staleColumnIds,
                purges,
                ranges,
                wasMember,
                ambiguousXid);
        return new Result(mapping.withLoaded(isLoaded), reloadCause, isLoaded ? fills : List.of());
    }

    /**
     * The mirrored columns keep a source's order for as long as they have it. So they have the shards' order after a migration that all have
     * run, and a shard that is behind or has another order changes nothing.
     */
    private void followColumnOrder(@Nullable TableMapping previous, Map<Integer, Integer> columnIds) {
        TableMapping former = previous != null ? previous : findReplacedMapping();
        if (former == null || !mirrored.isAlterable()) {
            return;
        }
        List<Integer> formerIds = listOrderedIds(former.source(), former.columnIds());
        if (mirrored.editor.getColumns().stream()
                .map(ColumnSchema::id)
                .filter(formerIds::contains)
                .toList()
                .equals(formerIds)) {
            mirrored.editor.reorderColumns(listOrderedIds(table, columnIds));
        }
    }

    /** Returns the mapping of the source's table that has filled the mirrored table so far, or null. */
    private @Nullable TableMapping findReplacedMapping() {
        return input.mappings().values().stream()
                .filter(mapping -> TableReplacement.findCurrentId(mirrored.catalog, mapping.tableId()) == tableId)
                .findFirst()
                .orElse(null);
    }

    private List<Integer> listOrderedIds(PublishedTable source, Map<Integer, Integer> columnIds) {
        return source.columns().stream()
                .map(column -> columnIds.getOrDefault(column.number(), 0))
                .filter(columnId -> mirrored.findColumn(columnId) != null)
                .toList();
    }

    /** Returns the mirrored tables that a database can have renamed to this table before the table's first reading. */
    private List<Integer> listPredecessorIds() {
        if (!mirrored.oldBinding.columns().isEmpty()) {
            return List.of();
        }
        Set<String> existingNames = input.publication().tables().stream()
                .map(PublishedTable::formatName)
                .collect(Collectors.toCollection(HashSet::new));
        SourceOrigin source = Objects.requireNonNull(mirrored.catalog.sources().get(input.sourceId()))
                .origin();
        if (source != null) {
            existingNames.addAll(source.excludedTables());
            Objects.requireNonNullElse(source.unpublishedByName(), Map.<String, Boolean>of()).entrySet().stream()
                    .filter(Map.Entry::getValue)
                    .forEach(entry -> existingNames.add(entry.getKey()));
        }
        boolean isFirstReading = input.mappings().values().stream().allMatch(TableMapping::hasDiscardedOid);
        // Ids increase, so a later reading considers only the tables that the source has lacked since its creation.
        return OrphanedTables.listPredecessorIds(mirrored.catalog, mirrored.definition.schema(), existingNames).stream()
                .filter(id -> isFirstReading
                        || (id < input.sourceId()
                                && mirrored.catalog.bindings().getOrigin(id).findBinding(input.sourceId()) == null))
                .toList();
    }

    /** Omits the columns that an operator has dropped from {@code predecessorId}, unless a source has filled this table before. */
    private void inheritExclusions(int predecessorId) {
        if (mirrored.listPeerBindings().stream()
                        .anyMatch(peer -> !peer.columns().isEmpty())
                || !mirrored.origin.outdatedTypeColumnIds.isEmpty()) {
            return;
        }
        Set<String> names = mirrored.catalog.bindings().getOrigin(predecessorId).excludedColumnNames();
        mirrored.origin.excludedColumnNames.addAll(names);
        for (ColumnSchema column : mirrored.editor.getColumns()) {
            if (names.contains(column.name()) && !keyColumnIds.contains(column.id())) {
                mirrored.editor.dropColumn(column.name());
            }
        }
    }

    /** Another shard can have made the column numeric, which stores an integer with a scale. */
    private boolean canMask(int columnId) {
        ColumnSchema column = mirrored.findColumn(columnId);
        return column != null && column.type().kind() != TypeKind.NUMERIC;
    }

    private TableBinding putBinding(
            Map<Integer, Integer> columnIds, Map<Integer, String> columnProblems, @Nullable String problem) {
        List<TableBinding.Column> columns = new ArrayList<>();
        for (PublishedColumn column : table.columns()) {
            int columnId = columnIds.getOrDefault(column.number(), 0);
            columns.add(new TableBinding.Column(column.name(), column.type(), columnId, columnProblems.get(columnId)));
        }
        for (String name : table.unpublishedNames()) {
            columns.add(new TableBinding.Column(
                    name, DataType.TEXT, 0, "is not published; publish it, or drop the mirrored column"));
        }
        columnProblems.forEach((columnId, columnProblem) -> {
            ColumnSchema missing = columnIds.containsValue(columnId) ? null : mirrored.findColumn(columnId);
            if (missing != null) {
                String name = mirrored.origin.sourceColumnNames.getOrDefault(columnId, missing.name());
                columns.add(new TableBinding.Column(name, DataType.TEXT, 0, columnProblem));
            }
        });
        columns.sort(Comparator.comparing(TableBinding.Column::name));
        Set<Integer> releasedIds = new HashSet<>(mirrored.releasedColumnIds);
        releasedIds.removeAll(Set.copyOf(columnIds.values()));
        TableBinding binding = new TableBinding(
                table.formatName(),
                columns,
                table.keyProblem() == null ? Set.copyOf(listKeyIds(columnIds)) : Set.of(),
                releasedIds,
                problem,
                true);
        mirrored.origin.bindings.put(input.sourceId(), binding);
        return binding;
    }

    private List<Integer> listKeyIds(Map<Integer, Integer> columnIds) {
        return table.listKeyColumns().stream()
                .map(column -> columnIds.getOrDefault(column.number(), 0))
                .toList();
    }

    /** Returns why the mirrored table cannot have the source's key, or null if it has. */
    private @Nullable String followKey(Map<Integer, Integer> columnIds) {
        List<Integer> keyIds = new ArrayList<>(listKeyIds(columnIds));
        Set<Integer> ownKey = Set.copyOf(keyIds);
        if (ownKey.contains(0)) {
            return "its key " + table.keyNames()
                    + " has a column that was dropped from the mirrored table; add that column again";
        }
        boolean lacksMemberColumn = table.hierarchy().hasMemberKeys() && mirrored.findMemberColumnId() == 0;
        if (mirrored.findMemberColumnId() != 0) {
            keyIds.add(mirrored.findMemberColumnId());
        }
        if (!lacksMemberColumn && keyColumnIds.equals(Set.copyOf(keyIds))) {
            return null;
        }
        String remedy = tryReplacement(activeBindings.stream()
                .allMatch(binding -> binding.keyColumnIds().isEmpty()
                        || binding.keyColumnIds().equals(ownKey)));
        if (remedy != null) {
            return "its key %s%s is not the primary key of the mirrored table; %s"
                    .formatted(
                            table.keyNames(),
                            lacksMemberColumn ? ", which is unique only within each child table," : "",
                            remedy);
        }
        if (lacksMemberColumn) {
            mirrored.editor.addColumn(
                    new ColumnSchema(0, HiddenColumns.MEMBER_COLUMN_NAME, DataType.BIGINT, true, null));
            keyIds.add(mirrored.findMemberColumnId());
        }
        mirrored.editor.redefineKey(keyIds);
        keyColumnIds = Set.copyOf(keyIds);
        return null;
    }

    /** Returns why {@code target} cannot hold the values of {@code column}, or null if it can. */
    private @Nullable String followType(PublishedColumn column, ColumnSchema target, @Nullable TableMapping previous) {
        DataType type = column.type();
        TableBinding.Column old = mirrored.oldBinding.findColumn(target.id());
        boolean fits = TypeWidening.isWidening(type, target.type());
        // A column that the sources have narrowed must follow if the wider type would print other values.
        boolean isChanged = !mirrored.oldBinding.columns().isEmpty()
                && (old == null || !old.type().equals(type));
        boolean isNarrowed = (isChanged || mirrored.origin.outdatedTypeColumnIds.contains(target.id()))
                && !hasSameText(type, target.type());
        if (addsLocalTimes(type, target, old)) {
            return UNKNOWN_TIME_ZONE;
        }
        if (old == null
                && mirrored.isAlterable()
                && type.kind() == TypeKind.TIMESTAMPTZ
                && target.type().kind() == TypeKind.TIMESTAMPTZ
                && MirroredTable.listBoundColumns(mirrored.listPeerBindings(), target.id()).stream()
                        .noneMatch(peer -> peer.type().kind() == TypeKind.TIMESTAMPTZ)) {
            failLocalTimes(target.id());
        }
        if (fits && !isNarrowed) {
            return null;
        }
        if (hasUnknownTimeZone(column, target, previous)) {
            if (hasActiveKind(target.id(), TypeKind.TIMESTAMP) || !mirrored.isAlterable()) {
                return formatTypeProblem(type, target, tryReplacement(false));
            }
            failLocalTimes(target.id());
        }
        if (!fits && mirrored.isAlterable() && mirrored.editor.canWidenColumn(target.name(), type)) {
            mirrored.editor.widenColumn(target.name(), type);
            return null;
        }
        List<DataType> types = listActiveTypes(target.id());
        Optional<DataType> commonType = types.stream()
                .filter(candidate -> types.stream().allMatch(other -> TypeWidening.isWidening(other, candidate)))
                .filter(candidate -> !fits || !hasSameText(candidate, target.type()))
                .findFirst();
        String remedy = tryReplacement(commonType.isPresent());
        if (remedy == null) {
            mirrored.editor.redefineType(target.name(), commonType.orElseThrow());
            if (target.defaultText() != null) {
                mirrored.recordUnknownDefault(target.id());
            }
        }
        return remedy == null || fits ? null : formatTypeProblem(type, target, remedy);
    }

    private static String formatTypeProblem(DataType type, ColumnSchema target, @Nullable String remedy) {
        return "has type %s, but the mirrored column has type %s; %s"
                .formatted(type.formatName(), target.type().formatName(), remedy);
    }

    /** Timestamps count as UTC beside another source's timestamptz only if they filled the column when it got that type. */
    private boolean addsLocalTimes(DataType type, ColumnSchema target, TableBinding.@Nullable Column old) {
        return type.kind() == TypeKind.TIMESTAMP
                && target.type().kind() == TypeKind.TIMESTAMPTZ
                && hasActiveKind(target.id(), TypeKind.TIMESTAMPTZ)
                && (old == null
                        || old.type().kind() != TypeKind.TIMESTAMP
                        || UNKNOWN_TIME_ZONE.equals(old.problem())
                        || UnprovenColumns.isUnproven(old));
    }

    /** Skips the sources without a running connector, which could never clear the problem. */
    private void failLocalTimes(int columnId) {
        mirrored.origin.bindings.replaceAll((sourceId, binding) -> {
            TableBinding.Column column = binding.findColumn(columnId);
            return column != null && column.type().kind() == TypeKind.TIMESTAMP && mirrored.isFollowed(sourceId)
                    ? binding.withColumnProblem(columnId, UNKNOWN_TIME_ZONE)
                    : binding;
        });
    }

    private boolean hasActiveKind(int columnId, TypeKind kind) {
        return listActiveTypes(columnId).stream().anyMatch(type -> type.kind() == kind);
    }

    /** Only a change to timestamptz in UTC, or without a rewrite, shows that the timestamps which other shards still have are in UTC. */
    private boolean hasUnknownTimeZone(PublishedColumn column, ColumnSchema target, @Nullable TableMapping previous) {
        if (column.type().kind() != TypeKind.TIMESTAMPTZ || target.type().kind() != TypeKind.TIMESTAMP) {
            return false;
        }
        PublishedColumn old = previous == null ? null : previous.source().findColumn(column.number());
        return previous == null
                || old == null
                || old.type().kind() != TypeKind.TIMESTAMP
                || !(table.hasFileNodes() || input.publication().wasConvertedInUtc(table, column))
                || previous.source().fileNodes().entrySet().stream()
                        .anyMatch(file -> !file.getValue()
                                .equals(table.fileNodes().getOrDefault(file.getKey(), file.getValue())));
    }

    /** Gives a column that is stored as text the meaning that it has on all sources. Returns why there is none, or null. */
    private @Nullable String mergeTextTypes(int columnId, List<TableBinding> previousBindings, boolean isAltered) {
        ColumnSchema column = Objects.requireNonNull(mirrored.findColumn(columnId));
        try {
            List<DataType> types = listActiveTypes(columnId);
            DataType type = mergeTypes(column.type(), types);
            if (mirrored.catalog.features().hasLevel5()) {
                List<DataType> previousTypes = MirroredTable.listBoundColumns(previousBindings, columnId).stream()
                        .map(TableBinding.Column::type)
                        .toList();
                type = type.withCollation(
                        CollationFollower.chooseCollation(column.type(), previousTypes, types, isAltered));
            }
            if (hasUnconvertedValues(column, type)) {
                type = UNCONVERTED_TYPE;
            }
            if (!type.equals(column.type())) {
                mirrored.editor.widenColumn(column.name(), type);
            }
            return null;
        } catch (LivemirrorException exception) {
            return "cannot be merged: " + exception.getMessage();
        }
    }

    /** Below feature level 5, different collations make a column opaque. */
    private DataType mergeTypes(DataType mirroredType, List<DataType> types) {
        return ColumnTypeMerger.mergeTypes(
                mirroredType,
                mirrored.catalog.features().hasLevel5()
                        ? types.stream().map(DataType::removeCollation).toList()
                        : types);
    }

    private static boolean isAltered(PublishedColumn column, @Nullable TableMapping previous) {
        PublishedColumn old = previous == null ? null : previous.source().findColumn(column.number());
        return old == null || !old.rowVersion().equals(column.rowVersion());
    }

    /** A new type keeps the stored text, which a source that cannot load it again can have spelled in another way. */
    private boolean hasUnconvertedValues(ColumnSchema column, DataType type) {
        return type.kind() != column.type().kind()
                && PARSED_KINDS.contains(type.kind())
                && input.hasIrreplaceableRows().test(tableId)
                && !input.valueChecker().hasOnlyValidValues(mirrored.definition.schema(), column.id(), type);
    }

    /** Returns why the activation of this staged source would take the meaning from a column that is stored as text, or null. */
    private @Nullable String checkStagedType(DataType type, ColumnSchema target) {
        List<DataType> types = new ArrayList<>(listActiveTypes(target.id()));
        types.addFirst(type);
        try {
            return mergeTypes(target.type(), types).kind() == TypeKind.OPAQUE
                            && target.type().kind() != TypeKind.OPAQUE
                            && types.size() > 1
                    ? formatTypeProblem(type, target, tryReplacement(false))
                    : null;
        } catch (LivemirrorException exception) {
            return "cannot be merged: " + exception.getMessage();
        }
    }

    private List<DataType> listActiveTypes(int columnId) {
        return MirroredTable.listBoundColumns(activeBindings, columnId).stream()
                .map(TableBinding.Column::type)
                .toList();
    }

    private static boolean hasSameText(DataType narrow, DataType wide) {
        return TypeWidening.isWidening(wide, narrow)
                || wide.kind().isInteger()
                || wide.kind().isString()
                || (narrow.kind() == wide.kind() && narrow.scale() == wide.scale());
    }

    /** Decides to replace the mirrored table, which all sources then load. Returns the remedy if that is not possible. */
    private @Nullable String tryReplacement(boolean suitsAllSources) {
        if (!mirrored.isAlterable()) {
            return "a staged source does not alter a mirrored table, so give it the definition of the active sources, or migrate them";
        } else if (input.hasIrreplaceableRows().test(tableId)) {
            return "a source that is finished or not FROM POSTGRES may have rows of it, so give the source's table its former types and key, or drop the mirrored table and create it again";
        } else if (!suitsAllSources) {
            return "run the same migration on the other sources";
        }
        isReplaced = true;
        return null;
    }

    /** Makes queries fail while the rows that this source supplies may not belong under {@code mirroredName}. */
    private void updateAwaitedSources(String mirroredName) {
        boolean hasOtherName = !table.formatName().equals(mirroredName);
        if (hasOtherName && MirroredTable.hasDivergentNames(mirrored.origin, table.formatName())) {
            mirrored.origin.awaitedSourceIds.add(input.sourceId());
        } else if (!hasOtherName
                || input.publication().tables().stream()
                        .noneMatch(other -> other.formatName().equals(mirroredName))) {
            mirrored.origin.awaitedSourceIds.remove(input.sourceId());
        }
    }

    /** Adds the earlier layouts before the current {@code layouts}, and returns why they conflict, or null. */
    private static @Nullable String addOldLayouts(List<Layout> layouts, List<Layout> earlierLayouts) {
        List<Layout> oldLayouts = earlierLayouts.stream()
                .filter(layout -> !layouts.contains(layout))
                .toList();
        boolean isAmbiguous = oldLayouts.stream()
                .anyMatch(old ->
                        layouts.stream().anyMatch(layout -> layout.shape().equals(old.shape())));
        layouts.addAll(0, oldLayouts.subList(Math.max(0, oldLayouts.size() - MAX_OLD_LAYOUT_COUNT), oldLayouts.size()));
        return isAmbiguous
                ? "a column was replaced by one of the same name, so the stream does not tell them apart"
                : null;
    }

    /** A finished mask still serves older snapshots. When it is discarded, those snapshots can no longer read the table. */
    private void updateMasks(List<RemovedRange> ranges) {
        int sourceId = input.sourceId();
        List<RowMask> masks = mirrored.origin.masks;
        List<RowMask> needed = ranges.stream()
                .map(removed -> new RowMask(sourceId, removed.range(), removed.fromMicros(), RowMask.UNFINISHED))
                .toList();
        masks.replaceAll(mask ->
                mask.sourceId() == sourceId && mask.untilMicros() == RowMask.UNFINISHED && !needed.contains(mask)
                        ? new RowMask(
                                sourceId,
                                mask.range(),
                                mask.fromMicros(),
                                input.nextMicros().getAsLong())
                        : mask);
        masks.addAll(needed.stream().filter(mask -> !masks.contains(mask)).toList());
        List<RowMask> finished = masks.stream()
                .filter(mask -> mask.sourceId() == sourceId && mask.untilMicros() != RowMask.UNFINISHED)
                .toList();
        for (RowMask mask : finished.subList(0, Math.max(0, finished.size() - MAX_FINISHED_MASK_COUNT))) {
            masks.remove(mask);
            mirrored.origin.validFromMicros.merge(sourceId, mask.untilMicros(), Math::max);
        }
    }

    /** {@code outdatesRows} is whether the source's rows at earlier snapshots do not suit the new definition. */
    private void storeTable(boolean outdatesRows) {
        if (isReplaced) {
            int oldId = tableId;
            tableId = catalog.allocateId();
            mirrored.editor.redefineId(tableId);
            mirrored.origin.formerTableIds.add(oldId);
            mirrored.origin.markUnseen(catalog.getCatalog());
            TableReplacement.moveReferences(catalog, oldId, tableId);
        }
        if (isReplaced || outdatesRows) {
            mirrored.origin.validFromMicros.remove(input.sourceId(), TableOrigin.UNSEEN);
            mirrored.origin.validFromMicros.merge(
                    input.sourceId(), input.nextMicros().getAsLong(), Math::max);
        }
        TableDefinition definition = mirrored.editor.build();
        updateAwaitedSources(BindingRegistry.formatName(definition.schema()));
        catalog.putSuccessorTable(mirrored.definition, definition);
        catalog.putOrigin(tableId, mirrored.origin.build());
    }

    /** Keeps the previous columns, so that a rename or a drop is still recognized once the problem is fixed. */
    private Result recordProblem(@Nullable TableMapping previous, String cause) {
        String problem = cause + "; change the table on the source";
        TableOrigin.Builder origin =
                new TableOrigin.Builder(catalog.getBindings().getOrigin(tableId), catalog.getCatalog());
        origin.bindings.put(input.sourceId(), mirrored.oldBinding.withProblem(table.formatName(), problem, true));
        catalog.putOrigin(tableId, origin.build());
        return new Result((previous == null ? TableMapping.createUnmirrored(table, null) : previous)
                .withProblem(tableId, problem));
    }
}
