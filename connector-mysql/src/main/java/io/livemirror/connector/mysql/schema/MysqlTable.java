package io.livemirror.connector.mysql.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.catalog.BindingRegistry;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeModifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition at one position of the binary log.
 *
 * @param id survives a rename, and is never reused
 * @param keyNames the columns of its primary key
 * @param problem why its changes cannot be followed and how to fix that, or null
 * @param reloadCount the number of statements that can have changed its rows without logging them
 * @param characterSetName the default of its columns, or null if it is unknown. Its columns then have none either, as below feature level 4.
 * @param descendingKeyIndexes the key's descending columns, which define the order of a load
 */
public record MysqlTable(
        int id,
        String name,
        List<MysqlColumn> columns,
        List<String> keyNames,
        @Nullable String problem,
        int maxColumnNumber,
        int reloadCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String characterSetName,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> descendingKeyIndexes) {
    public static final String MIRRORED_SCHEMA_NAME = "public";

    public MysqlTable {
        descendingKeyIndexes = Objects.requireNonNullElse(descendingKeyIndexes, List.of());
    }

    /** MySQL allows 64 characters, but the mirror truncates each name in a statement to 63 bytes. */
    public static String truncateName(String name) {
        return (String) TypeModifiers.applyModifiers(DataType.NAME, name, true);
    }

    /** Returns the quoted, qualified name of the table that mirrors {@code tableName}. */
    public static String formatMirroredName(String tableName) {
        return BindingRegistry.formatName(MIRRORED_SCHEMA_NAME, truncateName(tableName));
    }

    public PublishedTable toPublishedTable() {
        return toPublishedTable(problem);
    }

    /** Returns the column that {@code published} describes. */
    public MysqlColumn getPublishedColumn(PublishedColumn published) {
        return columns.stream()
                .filter(column -> column.number() == published.number())
                .findFirst()
                .orElseThrow();
    }

    PublishedTable toPublishedTable(@Nullable String tableProblem) {
        Map<String, List<String>> namesByPrefix =
                columns.stream().map(MysqlColumn::name).collect(Collectors.groupingBy(MysqlTable::truncateName));
        // Columns with one prefix keep their names, which must be unique. The table fails.
        UnaryOperator<String> renamer = columnName ->
                namesByPrefix.getOrDefault(truncateName(columnName), List.of()).size() > 1
                        ? columnName
                        : truncateName(columnName);
        return PublishedTable.createPlain(
                id,
                MIRRORED_SCHEMA_NAME,
                truncateName(name),
                columns.stream()
                        .map(column ->
                                column.withName(renamer.apply(column.name())).toPublishedColumn())
                        .toList(),
                keyNames.stream().map(renamer).toList(),
                namesByPrefix.values().stream()
                        .filter(names -> names.size() > 1)
                        .findFirst()
                        .map(names -> "has the columns " + describeCollision(names))
                        .orElse(tableProblem),
                reloadCount,
                maxColumnNumber);
    }

    public static String describeCollision(List<String> names) {
        return "\"%s\" and \"%s\", whose first %d bytes, which the mirror keeps of a name, are equal; rename one of them, or add the table to excluded_tables"
                .formatted(names.getFirst(), names.getLast(), TypeModifiers.MAX_NAME_BYTES);
    }

    public MysqlColumn getColumn(String columnName) {
        return columns.stream()
                .filter(column -> column.name().equals(columnName))
                .findFirst()
                .orElseThrow();
    }

    public List<MysqlColumn> listColumnsKeyFirst() {
        return Stream.concat(keyNames.stream().map(this::getColumn), columns.stream())
                .distinct()
                .toList();
    }

    /** Returns null unless one of {@code candidates} matches best. Java ignores more differences of case than the server, as that of the Turkish i. */
    static @Nullable MysqlColumn findColumn(List<MysqlColumn> candidates, String columnName) {
        List<MysqlColumn> matches = candidates.stream()
                .filter(column -> column.name().equalsIgnoreCase(columnName))
                .toList();
        return matches.stream()
                .filter(column -> matches.size() == 1 || column.name().equals(columnName))
                .findFirst()
                .orElse(null);
    }

    MysqlTable withName(String newName) {
        return new MysqlTable(
                id,
                newName,
                columns,
                keyNames,
                problem,
                maxColumnNumber,
                reloadCount,
                characterSetName,
                descendingKeyIndexes);
    }

    MysqlTable withId(int newId) {
        return new MysqlTable(
                newId,
                name,
                columns,
                keyNames,
                problem,
                maxColumnNumber,
                reloadCount,
                characterSetName,
                descendingKeyIndexes);
    }

    MysqlTable withReload() {
        return new MysqlTable(
                id,
                name,
                columns,
                keyNames,
                problem,
                maxColumnNumber,
                reloadCount + 1,
                characterSetName,
                descendingKeyIndexes);
    }

    /** Returns {@code reading} with this table's id, and its column numbers by name. Another key, column or type causes a reload. */
    MysqlTable adoptReading(MysqlTable reading) {
        boolean keepsRows =
                listNamesAndTypes().equals(reading.listNamesAndTypes()) && keyNames.equals(reading.keyNames);
        List<MysqlColumn> adopted = new ArrayList<>();
        int maxNumber = maxColumnNumber;
        for (MysqlColumn column : reading.columns) {
            MysqlColumn old = findColumn(columns, column.name());
            if (old != null && !column.equals(findColumn(reading.columns, old.name()))) {
                old = null;
            }
            adopted.add(
                    old == null
                            ? column.withIdentity(++maxNumber, columns.isEmpty() ? null : column.missingValue())
                            : column.withIdentity(
                                    old.number(), old.type().equals(column.type()) ? old.missingValue() : null));
        }
        return new MysqlTable(
                id,
                name,
                adopted,
                reading.keyNames,
                reading.problem,
                maxNumber,
                reloadCount + (keepsRows ? 0 : 1),
                reading.characterSetName,
                reading.descendingKeyIndexes);
    }

    private List<Map.Entry<String, MysqlType>> listNamesAndTypes() {
        return columns.stream()
                .map(column -> Map.entry(column.name(), column.type()))
                .toList();
    }
}
