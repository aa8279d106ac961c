package io.livemirror.connector.mysql.schema;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.connector.runtime.table.ColumnDefault;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.PublishedTables;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a database at one position of the binary log. Immutable.
 *
 * @param pendingNames the names whose definition only a reading of the server can tell. A known table keeps its last one meanwhile.
 * @param workTableNames the existing tables that {@link #isWorkTable} accepts; stored only at feature level 4
 * @param maxUnmatchedNumbers by table id, the number of the last column that a reading added to the known ones; empty below level 4
 */
@JsonIgnoreProperties("creationTimes") // Release 0.6.0 has stored it.
public record DatabaseSchema(
        Map<String, MysqlTable> tablesByName,
        Set<String> pendingNames,
        int nextTableId,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> workTableNames,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Integer> maxUnmatchedNumbers)
        implements PublishedTables {
    public static final DatabaseSchema EMPTY = new DatabaseSchema(Map.of(), Set.of(), PublishedTable.FIRST_USER_OID);
    private static final Pattern WORK_TABLE_NAME = Pattern.compile("_.+_(gho|ghc|ghk|del|new|old)");

    public DatabaseSchema {
        workTableNames = Objects.requireNonNullElse(workTableNames, Set.of());
        maxUnmatchedNumbers = Objects.requireNonNullElse(maxUnmatchedNumbers, Map.of());
    }

    public DatabaseSchema(Map<String, MysqlTable> tablesByName, Set<String> pendingNames, int nextTableId) {
        this(tablesByName, pendingNames, nextTableId, Set.of(), Map.of());
    }

    /** Returns the names of the tables whose rows the mirror lacks because it has no current definition. */
    public Stream<String> streamUndefinedNames() {
        return Stream.concat(pendingNames.stream(), workTableNames.stream());
    }

    /** Returns whether gh-ost or pt-online-schema-change names its temporary tables like this. Those are not followed. */
    public static boolean isWorkTable(String name) {
        return WORK_TABLE_NAME.matcher(name).matches();
    }

    @Override
    public List<PublishedTable> tables() {
        return tablesByName.values().stream()
                .collect(Collectors.groupingBy(
                        table -> MysqlTable.truncateName(table.name()), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(DatabaseSchema::publishTables)
                .toList();
    }

    public @Nullable MysqlTable findTable(PublishedTable published) {
        MysqlTable named = tablesByName.get(published.name());
        return named != null && named.id() == published.oid()
                ? named
                : tablesByName.values().stream()
                        .filter(table -> table.id() == published.oid())
                        .findFirst()
                        .orElse(null);
    }

    @Override
    public ColumnDefault findDefault(PublishedTable table, PublishedColumn column) {
        MysqlTable owner = Objects.requireNonNull(findTable(table));
        MysqlColumn definition = owner.getPublishedColumn(column);
        // A reading cannot match a renamed column. Below feature level 4, a table has no character set and no record of
        // that.
        boolean excludesRename =
                owner.characterSetName() != null && column.number() > maxUnmatchedNumbers.getOrDefault(owner.id(), 0);
        return new ColumnDefault(definition.hasDefault(), definition.isNullable(), null, excludesRename);
    }

    @Override
    public boolean wasConvertedInUtc(PublishedTable table, PublishedColumn column) {
        return Objects.requireNonNull(findTable(table))
                .getPublishedColumn(column)
                .wasConvertedInUtc();
    }

    /**
     * Takes from {@code interpreted} only the tables that have a new name or a renamed column, whose identity a reading would lose. A
     * name that is already in use does not count, because this schema can already include an equal statement.
     */
    public DatabaseSchema adoptRenames(DatabaseSchema interpreted) {
        Map<Integer, MysqlTable> tablesById =
                interpreted.tablesByName.values().stream().collect(Collectors.toMap(MysqlTable::id, table -> table));
        Map<String, MysqlTable> adopted = new TreeMap<>(tablesByName);
        for (MysqlTable old : tablesByName.values()) {
            MysqlTable table = tablesById.getOrDefault(old.id(), old);
            if (table.name().equals(old.name())
                    ? hasRenamedColumn(old, table)
                    : !tablesByName.containsKey(table.name())) {
                adopted.remove(old.name());
                adopted.put(table.name(), table);
            }
        }
        return new DatabaseSchema(adopted, pendingNames, nextTableId, workTableNames, maxUnmatchedNumbers);
    }

    /** Returns the schema in which each name that {@code isCurrent} accepts has the definition of {@code reading}, or none. */
    public DatabaseSchema adoptReading(Map<String, MysqlTable> reading, Predicate<String> isCurrent) {
        Map<String, MysqlTable> adopted = new TreeMap<>(tablesByName);
        adopted.keySet().removeIf(isCurrent);
        int nextId = nextTableId;
        for (MysqlTable table : reading.values()) {
            if (isCurrent.test(table.name()) && !isWorkTable(table.name())) {
                MysqlTable old = tablesByName.get(table.name());
                adopted.put(
                        table.name(),
                        (old == null
                                        ? new MysqlTable(
                                                nextId++,
                                                table.name(),
                                                List.of(),
                                                List.of(),
                                                null,
                                                0,
                                                0,
                                                null,
                                                List.of())
                                        : old)
                                .adoptReading(table));
            }
        }
        return new DatabaseSchema(
                adopted,
                pendingNames.stream().filter(isCurrent.negate()).collect(Collectors.toSet()),
                nextId,
                Stream.concat(
                                workTableNames.stream().filter(isCurrent.negate()),
                                reading.keySet().stream().filter(isCurrent.and(DatabaseSchema::isWorkTable)))
                        .collect(Collectors.toSet()),
                computeMaxUnmatchedNumbers(adopted));
    }

    private Map<Integer, Integer> computeMaxUnmatchedNumbers(Map<String, MysqlTable> adopted) {
        Map<Integer, Integer> numbers = new TreeMap<>();
        for (MysqlTable table : adopted.values()) {
            MysqlTable old = tablesByName.get(table.name());
            if (old != null && table.maxColumnNumber() > old.maxColumnNumber() && table.characterSetName() != null) {
                numbers.put(table.id(), table.maxColumnNumber());
            } else if (maxUnmatchedNumbers.containsKey(table.id())) {
                numbers.put(table.id(), maxUnmatchedNumbers.get(table.id()));
            }
        }
        return numbers;
    }

    /** Returns the schema after an event that can have changed the rows or the definitions of the tables {@code names}. */
    public DatabaseSchema withUnknownTables(Set<String> names) {
        Map<String, MysqlTable> reloaded = new TreeMap<>(tablesByName);
        Set<String> pending = new TreeSet<>(pendingNames);
        for (String name : names) {
            reloaded.computeIfPresent(name, (_, table) -> table.withReload());
            if (!name.isEmpty() && !isWorkTable(name)) {
                pending.add(name);
            }
        }
        return new DatabaseSchema(reloaded, pending, nextTableId, workTableNames, maxUnmatchedNumbers);
    }

    /** Returns the schema after an event that can have changed the rows of any table. */
    public DatabaseSchema withReloads() {
        Map<String, MysqlTable> reloaded = new TreeMap<>(tablesByName);
        reloaded.replaceAll((_, table) -> table.withReload());
        return new DatabaseSchema(reloaded, pendingNames, nextTableId, workTableNames, maxUnmatchedNumbers);
    }

    /** Returns whether a column of {@code old} has a name in {@code table} that {@code old} lacks. */
    private static boolean hasRenamedColumn(MysqlTable old, MysqlTable table) {
        return table.columns().stream()
                .anyMatch(column -> column.number() <= old.maxColumnNumber()
                        && MysqlTable.findColumn(old.columns(), column.name()) == null);
    }

    /** {@code tables} have one mirrored name. If there are several, the oldest stands for all, and fails. */
    private static PublishedTable publishTables(List<MysqlTable> tables) {
        MysqlTable oldest = Collections.min(tables, Comparator.comparingInt(MysqlTable::id));
        return tables.size() == 1
                ? oldest.toPublishedTable()
                : oldest.toPublishedTable("stands for the tables "
                        + MysqlTable.describeCollision(
                                tables.stream().map(MysqlTable::name).toList()));
    }
}
