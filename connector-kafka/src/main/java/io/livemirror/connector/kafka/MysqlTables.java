package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.connector.mysql.schema.DeclaredTable;
import io.livemirror.connector.mysql.schema.MysqlTable;
import io.livemirror.connector.mysql.schema.StatementEffect;
import io.livemirror.connector.mysql.schema.TableTraits;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * MySQL's tables as the schema change topic describes them, and the DDL that has changed their rows without a record. No record tells
 * whether the server folds names. So a name in another case denotes a table unless two existing tables differ only in case. Records of
 * rows have the stored name, which replaces the spelling of a statement.
 */
final class MysqlTables {
    private static final Pattern TABLE_ID = Pattern.compile("\"(.*?)\"\\.\"(.*?)\"(?:,.*)?");

    /** Debezium takes the plain columns of such an index for a key. */
    private static final Pattern FUNCTIONAL_KEY = Pattern.compile("(?i)UNIQUE[^(]*\\((?:[^()]*,)?\\s*\\(");

    private static final Pattern VERSION_COMMENT = Pattern.compile("(?s)/\\*!(\\d{5}(?:\\d(?=\\s))?)(.*?)\\*/");

    /** Debezium skips a comment with a later version, whatever the server's is, and then decodes rows by a wrong definition. */
    private static final int DEBEZIUM_PARSER_VERSION = 80200;

    private static final String SKIPPED_COMMENT =
            "can have had a statement with a version comment above /*!%d, which Debezium skips; %s"
                    .formatted(DEBEZIUM_PARSER_VERSION, Remedies.NEW_SNAPSHOT);

    /**
     * @param definition null once the table is gone
     * @param hasRows whether it has had a record since the snapshot started
     * @param problem why it fails until the next snapshot, or null
     */
    record Table(
            String databaseName,
            String name,
            @Nullable DeclaredTable definition,
            boolean hasRows,
            @Nullable String problem) {
        String formatName() {
            return MysqlTable.formatMirroredName(name);
        }

        String formatId() {
            return databaseName + "." + name;
        }

        /** The table must exist. */
        Set<String> listMirroredColumnNames() {
            return Objects.requireNonNull(definition).columns().stream()
                    .map(column -> MysqlTable.truncateName(column.name()))
                    .collect(Collectors.toSet());
        }

        Table withProblem(String next) {
            return new Table(databaseName, name, definition, hasRows, problem == null ? next : problem);
        }

        Table withDefinition(@Nullable DeclaredTable next) {
            return new Table(databaseName, name, next, hasRows, problem);
        }
    }

    /**
     * The names after a statement, by the former {@link Table#formatId} of each table that it has affected.
     *
     * @param newIds those of the renamed tables
     * @param columnNames see {@link StatementEffect#keptColumnNames}
     */
    record Renames(Map<String, String> newIds, Map<String, SequencedMap<String, String>> columnNames) {}

    private final DebeziumSettings settings;

    /** By folded and then by exact {@link Table#formatId}. */
    private final Map<String, Map<String, Table>> tablesById = new TreeMap<>();

    MysqlTables(List<Table> tables, DebeziumSettings settings) {
        this.settings = settings;
        for (Table table : tables) {
            if (table.hasRows || settings.capturesNamespace(table.databaseName)) {
                putTable(table);
            }
        }
    }

    /** Returns the tables of the snapshot {@code scan}, or null if {@code statements} lacks one's definition. */
    static @Nullable List<Table> listSnapshotTables(SnapshotScan scan, List<TopicRecord> statements) {
        MysqlTables tables = new MysqlTables(List.of(), DebeziumSettings.UNVERIFIED);
        statements.forEach(statement ->
                tables.adoptDefinitions(statement.payload(), UnaryOperator.identity(), Map.of(), Map.of()));
        if (!scan.rowCountsById().keySet().stream().allMatch(tables::containsTable)) {
            return null;
        }
        return tables.streamTables()
                .map(table -> scan.rowCountsById().containsKey(table.formatId())
                        ? table
                        : table.withProblem(ReportComparison.FILTERED))
                .toList();
    }

    List<Table> listTables() {
        return streamTables().toList();
    }

    /** {@code id} is Debezium's {@code database.table}. */
    boolean containsTable(String id) {
        return !getVariants(id).isEmpty();
    }

    /** Returns the mirrored name of the table of {@code shape}, or null if that has had no rows. */
    @Nullable
    String findFilledName(RecordShape shape) {
        Table table = findTable(shape.formatId());
        return table != null && table.hasRows ? table.formatName() : null;
    }

    /** Several databases can have a table of one name. Its mirrored table belongs to those that have had rows. */
    Map<String, String> listProblemsByName() {
        Map<String, String> problemsByName = new TreeMap<>();
        streamTables().collect(Collectors.groupingBy(Table::formatName)).forEach((name, tables) -> {
            List<Table> filled = tables.stream().filter(Table::hasRows).toList();
            List<Table> relevant = filled.isEmpty() ? tables : filled;
            if (filled.stream().map(Table::name).distinct().count() > 1) {
                problemsByName.put(
                        name,
                        "stands for the tables "
                                + MysqlTable.describeCollision(filled.stream()
                                        .map(Table::name)
                                        .distinct()
                                        .toList()));
            } else if (filled.size() > 1) {
                problemsByName.put(
                        name,
                        "has rows in the databases %s and %s; give each database its own connector"
                                .formatted(filled.getFirst().databaseName, filled.getLast().databaseName));
            } else if (relevant.stream().allMatch(table -> table.problem != null)) {
                problemsByName.put(name, Objects.requireNonNull(relevant.getFirst().problem));
            }
        });
        return problemsByName;
    }

    /** Returns false if the table of {@code shape} has had rows before. */
    boolean addRows(RecordShape shape) {
        Table old = findTable(shape.formatId());
        if (old == null || (old.hasRows && !old.formatId().equals(shape.formatId()))) {
            old = new Table(shape.namespace(), shape.name(), null, false, ReportComparison.FILTERED);
        }
        removeTable(old);
        putTable(new Table(shape.namespace(), shape.name(), old.definition, true, old.problem));
        return !old.hasRows;
    }

    /** The table {@code id} has rows that the topics lack. */
    void addProblem(String id, String problem) {
        Table old = findTable(id);
        if (old != null) {
            putTable(new Table(old.databaseName, old.name, old.definition, true, old.problem).withProblem(problem));
        }
    }

    @Nullable
    String findCharsetName(RecordShape shape, String fieldName) {
        Table table = findTable(shape.formatId());
        return table == null || table.definition == null
                ? null
                : table.definition.columns().stream()
                        .filter(column -> column.name().equalsIgnoreCase(fieldName))
                        .findFirst()
                        .map(DeclaredTable.Column::charsetName)
                        .orElse(null);
    }

    /** Returns whether the key of the records of {@code shape} is unique in its table. */
    boolean hasUniqueKey(RecordShape shape) {
        Table table = findTable(shape.formatId());
        DeclaredTable definition = table == null ? null : table.definition;
        return definition != null
                && !definition.keyNames().isEmpty()
                && definition.keyNames().stream()
                        .allMatch(name ->
                                shape.keyNames().stream().anyMatch(MysqlTable.truncateName(name)::equalsIgnoreCase));
    }

    /**
     * {@code payload} is that of a schema change record. {@code mirroredTables} has the tables that have had a record, by name.
     * {@link StatementEffect#compute} describes the other parameters.
     */
    Renames applyStatement(
            JsonNode payload,
            boolean hasFixedTimeZone,
            boolean hasOldAlterTable,
            Map<String, PublishedTable> mirroredTables) {
        String sql = payload.path("ddl").asText();
        String recordDatabaseName = payload.path("databaseName").asText();
        List<Table> reportedTables = listReportedTables(payload);
        UnaryOperator<String> nameFolding =
                createNameFolding(StatementEffect.mayCreateName(sql) ? reportedTables : List.of());
        Map<String, Map<String, Table>> tablesByDatabase = new TreeMap<>();
        streamTables()
                .filter(table -> table.definition != null)
                .forEach(table -> tablesByDatabase
                        .computeIfAbsent(nameFolding.apply(table.databaseName), _ -> new HashMap<>())
                        .put(nameFolding.apply(table.name), table));
        if (settings.capturesNamespace(recordDatabaseName)) {
            tablesByDatabase.computeIfAbsent(nameFolding.apply(recordDatabaseName), _ -> new HashMap<>());
        }
        // The record has the database of the statement's target, which need not be its session's default database.
        boolean hasUnknownDefault = StatementEffect.mayMoveRowsTo(sql, recordDatabaseName);
        Map<String, TableTraits> traitsById = new HashMap<>();
        Map<String, String> newIds = new HashMap<>();
        Map<String, SequencedMap<String, String>> columnNames = new HashMap<>();
        tablesByDatabase.forEach((databaseName, tablesByName) -> {
            Map<String, DeclaredTable> definitions = new HashMap<>();
            tablesByName.forEach((name, table) -> definitions.put(name, Objects.requireNonNull(table.definition)));
            StatementEffect effect = StatementEffect.compute(
                    databaseName,
                    definitions,
                    nameFolding,
                    hasFixedTimeZone,
                    hasOldAlterTable,
                    hasUnknownDefault ? databaseName : recordDatabaseName,
                    sql);
            Function<String, Table> resolver = name -> Stream.concat(
                            Stream.ofNullable(tablesByName.get(name)), reportedTables.stream())
                    .filter(table -> nameFolding.apply(table.databaseName).equals(databaseName)
                            && nameFolding.apply(table.name).equals(name))
                    .findFirst()
                    .map(table -> getTable(table.databaseName, table.name))
                    .orElseGet(() -> getTable(databaseName, name));
            effect.traitsByName().forEach((name, traits) -> {
                Table table = resolver.apply(name);
                traitsById.put(table.formatId(), traits);
                if (table.definition != null) {
                    putTable(table.withDefinition(table.definition.withTraits(traits)));
                    if (reportedTables.isEmpty() && !hasUnknownDefault && StatementEffect.mayRedefineColumns(sql)) {
                        putTable(resolver.apply(name)
                                .withProblem(
                                        "had an ALTER TABLE that Debezium has ignored, as when it names the database in another case; "
                                                + Remedies.NEW_SNAPSHOT));
                    }
                }
            });
            effect.newNames()
                    .forEach((oldName, name) -> newIds.put(
                            resolver.apply(oldName).formatId(),
                            resolver.apply(name).formatId()));
            effect.keptColumnNames()
                    .forEach((oldName, names) ->
                            columnNames.put(resolver.apply(oldName).formatId(), names));
            applyEffect(effect, resolver, mirroredTables);
            // Debezium reports no definition for a name that a later part of the same RENAME TABLE removes.
            effect.newNames().forEach((oldName, name) -> {
                if (reportedTables.isEmpty() && resolver.apply(name).definition == null) {
                    putTable(resolver.apply(name).withDefinition(definitions.get(oldName)));
                }
            });
        });
        adoptDefinitions(payload, nameFolding, traitsById, mirroredTables);
        if (hasSkippedComment(sql)) {
            reportedTables.forEach(table -> failExistingTable(table.formatId(), SKIPPED_COMMENT));
        }
        return new Renames(newIds, columnNames);
    }

    /** MySQL logs a version comment that it has not executed as a plain one. ALGORITHM and LOCK do not affect a definition. */
    private static boolean hasSkippedComment(String sql) {
        // A record's text lacks a skipped comment at the end of its statement. That shows only if no clause remains.
        return StatementEffect.isEmptyAlteration(sql)
                || VERSION_COMMENT
                        .matcher(sql)
                        .results()
                        .anyMatch(comment -> Integer.parseInt(comment.group(1)) > DEBEZIUM_PARSER_VERSION
                                && !comment.group(2).matches("(?i)([\\s,]++|(ALGORITHM|LOCK)[\\s=]++\\w++)*+"));
    }

    private void failExistingTable(String id, String problem) {
        Table table = findTable(id);
        if (table != null && table.definition != null) {
            putTable(table.withProblem(problem));
        }
    }

    /** Returns the folding that keeps the existing tables and {@code newTables} apart. */
    private UnaryOperator<String> createNameFolding(List<Table> newTables) {
        Map<String, Table> firstTables = new HashMap<>();
        Set<String> exactNames = new HashSet<>();
        Stream.concat(streamTables().filter(table -> table.definition != null), newTables.stream())
                .forEach(table -> {
                    Table first = firstTables.computeIfAbsent(foldName(table.formatId()), _ -> table);
                    if (!first.databaseName.equals(table.databaseName)) {
                        exactNames.add(foldName(table.databaseName));
                    }
                    if (!first.name.equals(table.name)) {
                        exactNames.add(foldName(table.name));
                    }
                });
        return name -> exactNames.contains(foldName(name)) ? name : foldName(name);
    }

    /** {@code resolver} returns the current entry for a name of {@code effect}. */
    private void applyEffect(
            StatementEffect effect, Function<String, Table> resolver, Map<String, PublishedTable> mirroredTables) {
        boolean hasRows =
                effect.affectedNames().stream().map(resolver).anyMatch(table -> table.hasRows || table.problem != null);
        for (String name : effect.changedNames()) {
            if (hasRows || effect.filledNames().contains(name)) {
                putTable(resolver.apply(name)
                        .withProblem("had a statement that can have changed its rows without a record; "
                                + Remedies.NEW_SNAPSHOT));
            }
        }
        for (String name : effect.removedNames()) {
            Table table = resolver.apply(name);
            if (table.hasRows) {
                putTable(table.withDefinition(null).withProblem(ReportComparison.REPLACED));
            } else {
                removeTable(table);
            }
        }
        effect.newColumnNames()
                .forEach((name, columnNames) -> checkNewColumns(resolver.apply(name), columnNames, mirroredTables));
    }

    /** The mirrored table keeps a dropped column until the next record. */
    private void checkNewColumns(Table table, Set<String> columnNames, Map<String, PublishedTable> mirroredTables) {
        PublishedTable mirrored = mirroredTables.get(table.formatName());
        if (mirrored != null && table.hasRows) {
            mirrored.columns().stream()
                    .filter(column -> columnNames.stream()
                            .map(MysqlTable::truncateName)
                            .anyMatch(foldName(column.name())::equals))
                    .findFirst()
                    .ifPresent(column -> putTable(table.withProblem(
                            "had a migration that gave the name of column \"%s\" to another column; %s"
                                    .formatted(column.name(), Remedies.NEW_SNAPSHOT))));
        }
    }

    /** Returns Debezium's definitions in a schema change record, without traits. */
    private List<Table> listReportedTables(JsonNode payload) {
        List<Table> tables = new ArrayList<>();
        for (JsonNode change : payload.path("tableChanges")) {
            Matcher id = TABLE_ID.matcher(change.path("id").asText());
            if (id.matches() && change.hasNonNull("table") && settings.capturesNamespace(id.group(1))) {
                tables.add(new Table(id.group(1), id.group(2), parseDefinition(change.path("table")), false, null));
            }
        }
        return tables;
    }

    /** {@code traitsById} has the tables that the statement has altered or renamed. */
    private void adoptDefinitions(
            JsonNode payload,
            UnaryOperator<String> nameFolding,
            Map<String, TableTraits> traitsById,
            Map<String, PublishedTable> mirroredTables) {
        String sql = payload.path("ddl").asText();
        for (Table reported : listReportedTables(payload)) {
            Table old = getVariants(reported.formatId()).values().stream()
                    .filter(table -> table.definition != null
                            && nameFolding.apply(table.databaseName).equals(nameFolding.apply(reported.databaseName))
                            && nameFolding.apply(table.name).equals(nameFolding.apply(reported.name)))
                    .findFirst()
                    .orElseGet(() -> getTable(reported.databaseName, reported.name));
            TableTraits traits = traitsById.get(old.formatId());
            DeclaredTable definition = Objects.requireNonNull(reported.definition)
                    .withTraits(
                            traits != null
                                    ? traits
                                    : TableTraits.parseCreation(
                                            sql,
                                            (databaseName, name) -> findTraits(
                                                    (databaseName.isEmpty() ? reported.databaseName : databaseName)
                                                            + "." + name)));
            if (!payload.path("source").path("snapshot").asText("false").equals("false")) {
                definition = definition.withTraits(definition.traits().withoutImpliedNotNull());
            }
            Table table = old.withDefinition(definition);
            if (StatementEffect.declaresCascade(sql)) {
                table = table.withProblem(
                        "has a foreign key with CASCADE or SET NULL, whose changes the binary log omits; add it to excluded_tables, or remove that action and "
                                + Remedies.NEW_SNAPSHOT);
            } else if (FUNCTIONAL_KEY.matcher(sql).find()
                    && (old.definition == null || old.definition.keyNames().isEmpty())
                    && !sql.toUpperCase(Locale.ROOT).contains("PRIMARY KEY")) {
                table = table.withProblem("has no primary key; add one, and " + Remedies.NEW_SNAPSHOT);
            }
            putTable(table);
            Set<String> addedNames = listColumnNames(definition);
            addedNames.removeAll(listColumnNames(Objects.requireNonNullElse(old.definition, definition)));
            checkNewColumns(table, addedNames, mirroredTables);
        }
    }

    private static Set<String> listColumnNames(DeclaredTable definition) {
        return definition.columns().stream()
                .map(column -> foldName(column.name()))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static DeclaredTable parseDefinition(JsonNode table) {
        return new DeclaredTable(
                table.path("columns")
                        .valueStream()
                        .map(column -> new DeclaredTable.Column(
                                column.path("name").asText(),
                                formatType(column),
                                column.path("charsetName").textValue(),
                                column.path("optional").asBoolean(),
                                column.path("autoIncremented").asBoolean()))
                        .toList(),
                table.path("primaryKeyColumnNames")
                        .valueStream()
                        .map(JsonNode::asText)
                        .toList(),
                table.path("defaultCharsetName").textValue(),
                TableTraits.UNKNOWN);
    }

    /** Debezium's name of a type has its attributes, as in {@code DECIMAL UNSIGNED}, and its labels keep their quotes. */
    private static String formatType(JsonNode column) {
        String[] words = DebeziumColumn.normalizeMysqlType(
                        column.path("typeName").asText())
                .split(" ", 2);
        String arguments = column.hasNonNull("enumValues") && words[0].matches("ENUM|SET")
                ? column.path("enumValues").valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
                : column.path("length").asText("")
                        + (column.hasNonNull("scale") && column.hasNonNull("length")
                                ? "," + column.path("scale").asText()
                                : "");
        return words[0] + (arguments.isEmpty() ? "" : "(" + arguments + ")") + (words.length > 1 ? " " + words[1] : "");
    }

    private TableTraits findTraits(String id) {
        Table table = findTable(id);
        return table == null || table.definition == null ? TableTraits.UNKNOWN : table.definition.traits();
    }

    private Stream<Table> streamTables() {
        return tablesById.values().stream().flatMap(variants -> variants.values().stream());
    }

    /** Returns the tables whose ids differ from {@code id} at most in case, by id. */
    private Map<String, Table> getVariants(String id) {
        return tablesById.getOrDefault(foldName(id), Map.of());
    }

    /** Returns the table {@code id}, or else an existing one with that id in another case. */
    private @Nullable Table findTable(String id) {
        Map<String, Table> variants = getVariants(id);
        return variants.containsKey(id)
                ? variants.get(id)
                : variants.values().stream()
                        .filter(table -> table.definition != null)
                        .findFirst()
                        .orElse(null);
    }

    private Table getTable(String databaseName, String name) {
        Table absent = new Table(databaseName, name, null, false, null);
        return getVariants(absent.formatId()).getOrDefault(absent.formatId(), absent);
    }

    private void putTable(Table table) {
        tablesById
                .computeIfAbsent(foldName(table.formatId()), _ -> new TreeMap<>())
                .put(
                        table.formatId(),
                        settings.capturesTable(table.databaseName, table.name)
                                ? table
                                : table.withProblem(ReportComparison.FILTERED));
    }

    private void removeTable(Table table) {
        tablesById.computeIfPresent(foldName(table.formatId()), (_, variants) -> {
            variants.remove(table.formatId());
            return variants.isEmpty() ? null : variants;
        });
    }

    private static String foldName(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
