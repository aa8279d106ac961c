package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.catalog.TableBinding;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.PublishedTables;
import io.livemirror.connector.runtime.table.TableHierarchy;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the source's tables from the schemas of their records, and writes their rows. Only a snapshot has the values of a new column
 * in the existing rows, so one that appears later is left out until the next. Callers hold the lock.
 */
final class TopicTables {
    /** The mirrored column of each of a shape's columns that fills one. {@code table} is null if there is no mirrored table. */
    private record Target(
            @Nullable FollowedTable table,
            List<DebeziumColumn> columns,
            int[] columnIndexes,
            List<@Nullable Pattern> alteredTexts) {}

    private record Reading(List<PublishedTable> tables, Set<Integer> unprovenOids) implements PublishedTables {
        @Override
        public boolean isMatchedAcrossGap(PublishedTable table) {
            return unprovenOids.contains(table.oid());
        }
    }

    private final ConnectorContext context;
    private final FollowedTables tables;
    private final StreamTracker tracker;
    private final SnapshotRefusals refusals;
    private final boolean hasOwnPlaceholder;

    /** The start of the snapshot that the session loads or continues. */
    private final long snapshotMillis;

    private final Map<String, PublishedTable> definitions = new TreeMap<>();
    private final IdentityHashMap<RecordShape, Target> targets = new IdentityHashMap<>();
    private final Map<String, String> problemsByName = new ConcurrentSkipListMap<>();

    /** The tables that the current snapshot has written, each with {@link FollowedTable#getInvalidationCount} at that time. */
    private final Map<FollowedTable, Integer> filledTables = new HashMap<>();

    private final Set<String> snapshotNames = new HashSet<>();

    /** By table name, the columns that the catalog has dropped ahead of the saved position, so that records can still have them. */
    private final Map<String, Set<String>> droppedNames = new HashMap<>();

    private volatile Set<String> failedNames;

    /** See {@link TableSuccession#listUnprovenOids}. Only the first reconciliation has them, so that a confirmation stays. */
    private Set<Integer> unprovenOids = Set.of();

    private boolean isLoading;
    private long targetRevision = -1;
    private long reconciledVersion = -1;

    /** The old key of an update whose new row follows. */
    private @Nullable ChangeRow pendingKey;

    /** The tables of {@code snapshot} are reconciled together, because a table that a source seems to lack can look renamed to another. */
    TopicTables(
            ConnectorContext context,
            FollowedTables tables,
            StreamTracker tracker,
            DebeziumSettings settings,
            long snapshotMillis,
            @Nullable Snapshot snapshot) {
        this.snapshotMillis = snapshotMillis;
        hasOwnPlaceholder = settings.hasOwnPlaceholder();
        this.tracker = tracker;
        failedNames = tracker.getProblemsByName().keySet();
        this.context = context;
        this.tables = tables;
        refusals = new SnapshotRefusals(context, tables);
        Map<Integer, TableMapping> savedByOid =
                TableMapping.mapPublishedByOid(tables.getMappings().values());
        savedByOid.values().forEach(mapping -> definitions.put(mapping.source().formatName(), mapping.source()));
        if (snapshot == null) {
            definitions.replaceAll((_, table) -> applyBinding(table));
            return;
        }
        // A table without rows has no record in the snapshot that would end its failure.
        Map<String, PublishedTable> matched = TableSuccession.matchTables(definitions, snapshot, tracker);
        definitions.clear();
        // An interrupted load can have given the bindings the new names already, so they match only unchanged names.
        matched.forEach((name, table) -> definitions.put(
                name,
                keepsNames(Objects.requireNonNull(savedByOid.get(table.oid())).source(), table)
                        ? applyBinding(table)
                        : table));
        for (RecordShape shape : snapshot.shapes()) {
            if (!definitions.containsKey(shape.formatName()) && !tracker.isSilent(shape)) {
                definitions.put(shape.formatName(), deriveDefinition(null, shape, true));
            }
        }
        // An interrupted load of this snapshot has already matched its tables.
        if (((KafkaCheckpoint) tables.getCheckpoint()).runStartMillis()
                != snapshot.scan().startMillis() - 1) {
            unprovenOids = TableSuccession.listUnprovenOids(
                    savedByOid.values().stream().map(TableMapping::source).toList(), definitions.values(), snapshot);
        }
    }

    /** Returns why columns are left out, or null. Any thread may call it. */
    @Nullable
    String findProblem() {
        return problemsByName.isEmpty()
                ? null
                : String.join("; ", problemsByName.values()) + "; then " + Remedies.NEW_SNAPSHOT;
    }

    boolean isLoading() {
        return isLoading;
    }

    /** Returns the tables that have had a record, by name. */
    Map<String, PublishedTable> getDefinitions() {
        return Collections.unmodifiableMap(definitions);
    }

    /** Returns the names of the tables that lack rows, which can have no records. Any thread may call it. */
    Set<String> getFailedNames() {
        return failedNames;
    }

    /** Fails the tables in which the tracker has found a problem. */
    void followProblems() {
        // DDL can change a character set and leave the shape as it is.
        targets.clear();
        failedNames = tracker.getProblemsByName().keySet();
        for (PublishedTable table : List.copyOf(definitions.values())) {
            String problem = tracker.getProblemsByName().get(table.formatName());
            if (problem != null && table.keyProblem() == null) {
                failTable(table.formatName(), problem);
            }
            List<String> omittedNames = tracker.listOmittedColumnNames(table);
            problemsByName.compute(
                    table.formatName() + " types",
                    (_, _) -> omittedNames.isEmpty()
                            ? null
                            : "Debezium has not sent the columns %s of table %s; set include.unknown.datatypes=true"
                                    .formatted(omittedNames, table.formatName()));
        }
    }

    /** Keeps queries on the table {@code name} off the snapshots up to {@code micros}. */
    void refuseEarlierSnapshots(String name, long micros) {
        findTables(name).forEach(table -> refusals.refuseEarlierSnapshots(table, micros));
    }

    /** Ends the doubt about the table {@code name}. It answers at its earlier snapshots again if they {@code wereRight}. */
    void resolveRefusal(String name, boolean wereRight) {
        findTables(name).forEach(wereRight ? refusals::undoRefusal : refusals::keepRefusal);
    }

    /** Returns the columns of the table {@code name} that have {@code checksums} after the applied transactions, or are excluded. */
    Set<String> listEqualColumnNames(String name, ColumnChecksums checksums) {
        List<FollowedTable> found = findTables(name);
        Set<String> names = new HashSet<>(listExcludedColumnNames(name));
        found.stream()
                .limit(1)
                .forEach(table -> names.addAll(checksums
                        .withMirroredNames(TableSuccession.mapPostgresNames(
                                table.getMapping().source(), tracker))
                        .listEqualNames(context, tables, table)));
        return names;
    }

    /** Returns the columns of the table {@code name} that fill no mirrored column. */
    private Set<String> listExcludedColumnNames(String name) {
        Set<String> names = new HashSet<>();
        for (FollowedTable table : findTables(name)) {
            table.getMapping().source().columns().forEach(column -> names.add(column.name()));
            table.getMapping().listFilledColumns(table.getSchema()).forEach(column -> names.remove(column.name()));
        }
        return names;
    }

    private List<FollowedTable> findTables(String name) {
        PublishedTable definition = definitions.get(name);
        return definition == null ? List.of() : tables.findTables(definition.oid());
    }

    /** Records MySQL's renames. The next snapshot follows them. */
    void followRenames(MysqlTables.Renames renames) {
        Map<String, PublishedTable> previous = Map.copyOf(definitions);
        definitions.replaceAll((_, old) -> TableSuccession.recordRenames(old, renames, snapshotMillis));
        if (!definitions.equals(previous)) {
            reconcileTables();
        }
    }

    /** Applies MySQL's TRUNCATE of the table {@code name}, which has committed before {@code micros}. */
    void truncateTable(String name, long micros) {
        for (FollowedTable table : findTables(name)) {
            if (isLoading || table.getMapping().isLoaded()) {
                tables.refuseEarlierSnapshots(table, micros);
                tables.log.getTransaction().truncate(table.getSchema());
            }
        }
    }

    void beginSnapshot() {
        isLoading = true;
        filledTables.clear();
        snapshotNames.clear();
        droppedNames.clear();
        problemsByName.clear();
        reconcileTables();
        listTables().forEach(table -> tables.invalidateTable(table, "Debezium has taken a snapshot"));
    }

    /** Returns false if a change of the mirrored tables has discarded rows of the snapshot, which must then be read again. */
    boolean endSnapshot() {
        followProblems();
        followCatalog();
        if (listTables().stream()
                .anyMatch(table ->
                        snapshotNames.contains(table.getMapping().source().formatName())
                                && filledTables.getOrDefault(table, -1) != table.getInvalidationCount())) {
            return false;
        }
        listTables().forEach(table -> tables.completeLoad(table, table.getSchema()));
        isLoading = false;
        return true;
    }

    void followCatalog() {
        if (tables.needsReconciliation() || context.catalogs().getCatalog().definitionVersion() != reconciledVersion) {
            reconcileTables();
            failUnloadedTables();
        }
    }

    /**
     * A snapshot of single tables has no position among the transactions. It adds nothing to a table that is followed already. The row
     * can also be one of the next session's snapshot, so it must not create a table under the new name of a renamed one.
     */
    void skipUnorderedRow(TopicRecord row) {
        RecordShape shape = row.getShape();
        if (!definitions.containsKey(shape.formatName())
                && !tracker.isSilent(shape)
                && !tracker.findIdentity(shape).isEmpty()
                && definitions.values().stream()
                        .noneMatch(old -> TableSuccession.getIdentity(old).equals(tracker.findIdentity(shape)))) {
            getTarget(row);
        }
    }

    private @Nullable FollowedTable findWritableTable(TopicRecord change) {
        FollowedTable table = getTarget(change).table;
        return table != null && (isLoading || table.getMapping().isLoaded()) ? table : null;
    }

    void applyChange(TopicRecord change) {
        if (change.isMessage() || (change.isSnapshotRow() && tracker.isSilent(change.getShape()))) {
            return;
        }
        ChangeRow oldKey = pendingKey;
        pendingKey = null;
        FollowedTable table = findWritableTable(change);
        if (table == null) {
            return;
        }
        try {
            tables.recordChange(table);
            ChangeBatchBuilder batch = tables.log.getTransaction();
            if (change.getOperation().equals("t")) {
                // It can hide an earlier loss of rows from a count.
                refusals.keepRefusal(table);
                batch.truncate(table.getSchema());
            } else if (change.startsKeyUpdate()) {
                requireSentKey(change);
                pendingKey = convertRow(change, table, "before");
            } else if (change.getOperation().equals("d")) {
                requireSentKey(change);
                batch.delete(convertRow(change, table, "before"));
            } else {
                writeRow(change, oldKey, convertRow(change, table, "after"), batch);
            }
        } catch (LivemirrorException exception) {
            failTable(
                    change.getShape().formatName(),
                    "has a row that cannot be stored: " + exception.getMessage() + "; correct that, and "
                            + Remedies.NEW_SNAPSHOT);
        }
    }

    /** Makes the table {@code name} fail until the next snapshot, if it has had a record. */
    void failTable(String name, String problem) {
        PublishedTable old = definitions.get(name);
        if (old == null) {
            return;
        }
        definitions.put(
                old.formatName(),
                createTable(old, old.columns(), old.keyNames(), problem, old.unpublishedNames(), old.versions()));
        reconcileTables();
    }

    /** Under REPLICA IDENTITY USING INDEX, a delete has that index's columns, and a placeholder for each other NOT NULL column. */
    private void requireSentKey(TopicRecord delete) {
        RecordShape shape = delete.getShape();
        JsonNode image = delete.payload().path("before");
        if (shape.keyNames().stream()
                        .noneMatch(
                                name -> Objects.requireNonNull(shape.columns().get(name))
                                        .canBePlaceholder(image.path(name)))
                || !tracker.mayOmitKey(shape)) {
            return;
        }
        List<DebeziumColumn> sentColumns = shape.columns().values().stream()
                .filter(column -> !shape.keyNames().contains(column.name())
                        && !column.canBePlaceholder(image.path(column.name())))
                .toList();
        // Only REPLICA IDENTITY FULL sends a nullable column.
        if (!sentColumns.isEmpty() && sentColumns.stream().noneMatch(DebeziumColumn::isNullable)) {
            throw new LivemirrorException(
                    SqlState.DATA_EXCEPTION,
                    "a delete can lack its primary key, so the table needs REPLICA IDENTITY DEFAULT");
        }
    }

    private void writeRow(TopicRecord change, @Nullable ChangeRow oldKey, ChangeRow row, ChangeBatchBuilder batch) {
        ChangeRow key = oldKey == null ? row : oldKey;
        boolean isComplete = Arrays.stream(getTarget(change).columnIndexes).noneMatch(row::isOmitted);
        if (isLoading && isComplete && !change.isSnapshotRow()) {
            // The snapshot can include the first transactions after it.
            batch.delete(key);
            batch.delete(row);
            batch.insert(row);
        } else if (oldKey != null || !isComplete || change.getOperation().equals("u")) {
            batch.update(key, row);
        } else {
            batch.insert(row);
        }
    }

    private ChangeRow convertRow(TopicRecord change, FollowedTable table, String imageName) {
        Target target = getTarget(change);
        JsonNode image = change.payload().path(imageName);
        boolean isStreamed = !change.isSnapshotRow();
        ChangeRow row = new ChangeRow(table.getSchema());
        for (int index = 0; index < target.columnIndexes.length; index++) {
            DebeziumColumn column = target.columns.get(index);
            JsonNode value = image.path(column.fieldName());
            int columnIndex = target.columnIndexes[index];
            if (value.isNull() || value.isMissingNode()) {
                row.setNull(columnIndex);
            } else if (imageName.equals("before")
                    ? change.getShape().keyNames().contains(column.name())
                    : !(isStreamed && isUnavailable(value, column))) {
                String text = column.formatter().apply(value);
                AlteredText.requireExact(text, isStreamed ? target.alteredTexts.get(index) : null, column);
                row.setText(columnIndex, text);
            }
        }
        return row;
    }

    private boolean isUnavailable(JsonNode value, DebeziumColumn column) {
        boolean isDefault = Placeholder.DEFAULT.matchesValue(value, column.type());
        if (isDefault && hasOwnPlaceholder) {
            throw new LivemirrorException(
                    SqlState.DATA_EXCEPTION,
                    "column \"%s\" has %s, which an earlier configuration of Debezium can have sent for another value"
                            .formatted(column.name(), Placeholder.DEFAULT.text()));
        }
        return isDefault || Placeholder.RECOMMENDED.matchesValue(value, column.type());
    }

    private Target getTarget(TopicRecord change) {
        RecordShape shape = change.getShape();
        Target target = targetRevision == tables.getRevision() ? targets.get(shape) : null;
        if (target == null) {
            // A truncation has no key, and a table that it introduces has no rows.
            if (!change.getOperation().equals("t")) {
                followShape(shape, change.getOperation().equals("c"));
            }
            if (targetRevision != tables.getRevision() || change.getOperation().equals("t")) {
                targets.clear();
                targetRevision = tables.getRevision();
            }
            target = createTarget(shape);
            targets.put(shape, target);
        }
        return target;
    }

    private Target createTarget(RecordShape shape) {
        PublishedTable definition = definitions.get(shape.formatName());
        if (definition == null || tables.findTables(definition.oid()).isEmpty()) {
            return new Target(null, List.of(), new int[0], List.of());
        }
        FollowedTable table = tables.findTables(definition.oid()).getFirst();
        List<PublishedColumn> filled = table.getMapping().listFilledColumns(table.getSchema()).stream()
                .filter(column -> shape.columns().containsKey(column.name()))
                .toList();
        List<DebeziumColumn> columns = filled.stream()
                .map(column -> Objects.requireNonNull(shape.columns().get(column.name())))
                .toList();
        List<@Nullable Pattern> alteredTexts = new ArrayList<>();
        columns.forEach(column -> alteredTexts.add(tracker.findAlteredText(shape, column)));
        return new Target(
                table,
                columns,
                filled.stream()
                        .mapToInt(column -> table.getSchema()
                                .findColumnIndex(table.getMapping().findFilledColumnId(column.number())))
                        .toArray(),
                alteredTexts);
    }

    /** After the snapshot, a table whose first record is an insert counts as new or as empty until then. */
    private void followShape(RecordShape shape, boolean isInsert) {
        String name = shape.formatName();
        PublishedTable old = definitions.get(name);
        boolean isFirst = isLoading
                ? snapshotNames.add(name)
                : old == null || (isInsert && TableSuccession.canRedefine(old, shape, definitions.values(), tracker));
        PublishedTable definition = deriveDefinition(old, shape, isFirst);
        if (!definition.equals(old)) {
            definitions.put(name, definition);
            if (isFirst
                    && !isLoading
                    && old != null
                    && !TableSuccession.getIdentity(old).equals(TableSuccession.getIdentity(definition))) {
                // The last snapshot has lacked the former table of this name.
                unprovenOids = Set.of(definition.oid());
            }
            reconcileTables();
            followProblems();
            if (tracker.getPendingMicros(name) != 0) {
                refuseEarlierSnapshots(name, tracker.getPendingMicros(name));
            }
        }
        for (FollowedTable table : tables.findTables(definition.oid())) {
            if (isFirst && isLoading) {
                filledTables.put(table, table.getInvalidationCount());
            } else if (isFirst && isInsert) {
                tables.completeLoad(table, table.getSchema());
            } else if (isLoading
                    && filledTables.getOrDefault(table, -1) != table.getInvalidationCount()
                    && !definition.equals(old)) {
                failTable(name, "has another type than in its snapshot; " + Remedies.NEW_SNAPSHOT);
            }
            List<String> problems = new ArrayList<>(shape.listColumnProblems());
            if (problems.size() < definition.unpublishedNames().size()) {
                problems.add(
                        "table %s has new columns %s, whose values in its existing rows are unknown; finish the migration"
                                .formatted(name, definition.unpublishedNames()));
            }
            problemsByName.compute(name, (_, _) -> problems.isEmpty() ? null : String.join("; ", problems));
        }
        failUnloadedTables();
    }

    private PublishedTable deriveDefinition(@Nullable PublishedTable previous, RecordShape shape, boolean isFirst) {
        PublishedTable old = previous == null
                ? PublishedTable.createPlain(
                        findUnusedOid(), shape.schemaName(), shape.getMirroredName(), List.of(), List.of(), null, 0, 0)
                : previous;
        List<PublishedColumn> columns = new ArrayList<>();
        List<String> omittedNames = new ArrayList<>();
        int maxNumber = old.maxColumnNumber();
        for (DebeziumColumn column : shape.columns().values()) {
            PublishedColumn known = old.columns().stream()
                    .filter(other -> other.name().equals(column.name()))
                    .findFirst()
                    .orElse(null);
            if (column.problem() != null || (known == null && !isFirst)) {
                omittedNames.add(column.name());
            } else {
                columns.add(PublishedColumn.createPlain(
                        known == null ? ++maxNumber : known.number(), column.name(), column.type(), null));
            }
        }
        String problem = isFirst
                ? shape.problem()
                : shape.keyNames().equals(old.keyNames())
                        ? old.keyProblem()
                        : "has another key than in its snapshot; " + Remedies.NEW_SNAPSHOT;
        String trackedProblem = tracker.addShape(shape);
        problem = problem == null ? trackedProblem : problem;
        String reusedName = isFirst || problem != null
                ? null
                : ColumnReuse.findReusedName(
                        old,
                        shape,
                        droppedNames.getOrDefault(shape.formatName(), Set.of()),
                        tracker.listColumnNames(shape));
        if (reusedName != null) {
            problem = "had a migration that can have given the name of column \"%s\" to another column; %s"
                    .formatted(reusedName, Remedies.NEW_SNAPSHOT);
        }
        if (problem != null && !isFirst && old.hasPublishedKey()) {
            // The next snapshot needs the former columns to follow their renames.
            return createTable(old, old.columns(), old.keyNames(), problem, old.unpublishedNames(), old.versions());
        }
        if (!isFirst && !omittedNames.isEmpty()) {
            // An omitted column can be an excluded one under a new name. The next snapshot must follow that rename too.
            Set<String> excludedNames = listExcludedColumnNames(old.formatName());
            for (int index = 0; index < old.columns().size(); index++) {
                PublishedColumn column = old.columns().get(index);
                if (excludedNames.contains(column.name()) && !shape.columns().containsKey(column.name())) {
                    columns.add(Math.min(index, columns.size()), column);
                }
            }
        }
        PublishedTable table = createTable(old, columns, shape.keyNames(), problem, omittedNames, shape.listVersions());
        TableLineage lineage = TableLineage.findLineage(old);
        if (lineage != null) {
            table = TableLineage.replaceLineage(table, isFirst ? lineage.withColumnsOf(table) : lineage);
        }
        return isFirst
                ? TableSuccession.withMembership(
                        table, TableSuccession.formatMembership(table, tracker.findIdentity(shape), tracker))
                : table;
    }

    /** A new table with the OID of a mapping that has no definition any more would count as that table under a new name. */
    private int findUnusedOid() {
        return Stream.concat(definitions.values().stream(), tables.getSourceTablesByOid().values().stream())
                .mapToInt(table -> table.oid() + 1)
                .reduce(PublishedTable.FIRST_USER_OID, Math::max);
    }

    /** Returns whether {@code table} has the name of {@code saved}, and each column of both has its saved name. */
    private static boolean keepsNames(PublishedTable saved, PublishedTable table) {
        return table.formatName().equals(saved.formatName())
                && table.columns().stream().allMatch(column -> {
                    PublishedColumn savedColumn = saved.findColumn(column.number());
                    return savedColumn == null || savedColumn.name().equals(column.name());
                });
    }

    /** The catalog can have followed a dropped or widened column whose transaction was not saved. Reverting that would discard rows. */
    private PublishedTable applyBinding(PublishedTable saved) {
        TableBinding binding = context.catalogs().getCatalog().bindings().origins().values().stream()
                .map(origin -> origin.findBinding(context.sourceId()))
                .filter(candidate ->
                        candidate != null && candidate.name().equals(saved.formatName()) && candidate.problem() == null)
                .findFirst()
                .orElse(null);
        if (binding == null) {
            return saved;
        }
        List<PublishedColumn> columns = saved.columns().stream()
                .flatMap(column -> binding.columns().stream()
                        .filter(bound -> bound.name().equals(column.name()))
                        .map(bound -> PublishedColumn.createPlain(column.number(), column.name(), bound.type(), null)))
                .toList();
        droppedNames.put(
                saved.formatName(),
                saved.columns().stream()
                        .map(PublishedColumn::name)
                        .filter(name ->
                                columns.stream().noneMatch(kept -> kept.name().equals(name)))
                        .collect(Collectors.toSet()));
        return createTable(
                saved, columns, saved.keyNames(), saved.keyProblem(), saved.unpublishedNames(), saved.versions());
    }

    static PublishedTable createTable(
            PublishedTable old,
            List<PublishedColumn> columns,
            List<String> keyNames,
            @Nullable String problem,
            List<String> omittedNames,
            Map<String, String> versions) {
        int maxNumber = columns.stream().mapToInt(PublishedColumn::number).reduce(old.maxColumnNumber(), Math::max);
        return new PublishedTable(
                old.oid(),
                old.schemaName(),
                old.name(),
                false,
                columns,
                keyNames,
                problem,
                0,
                old.membership(),
                Map.of(),
                versions,
                false,
                omittedNames,
                TableHierarchy.NONE,
                maxNumber);
    }

    private void reconcileTables() {
        reconciledVersion = context.catalogs().getCatalog().definitionVersion();
        tables.reconcileAtStreamPosition(new Reading(List.copyOf(definitions.values()), unprovenOids));
        unprovenOids = Set.of();
    }

    private void failUnloadedTables() {
        for (FollowedTable table : listTables()) {
            if (!isLoading && !table.getMapping().isLoaded() && !table.hasFailed()) {
                tables.failTable(table, "it needs all its rows again; " + Remedies.NEW_SNAPSHOT);
            }
        }
    }

    private List<FollowedTable> listTables() {
        return definitions.values().stream()
                .flatMap(definition -> tables.findTables(definition.oid()).stream())
                .toList();
    }
}
