package io.livemirror.connector.mysql.schema;

import io.livemirror.connector.mysql.client.MysqlConnection;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the current definitions from {@code information_schema}. They have no ids until a {@link DatabaseSchema} adopts them, and the missing value of each column is its constant default. */
public final class SchemaReader {
    private final MysqlConnection connection;
    private final String databaseName;
    private final @Nullable String tableName;

    private SchemaReader(MysqlConnection connection, String databaseName, @Nullable String tableName) {
        this.connection = connection;
        this.databaseName = databaseName;
        this.tableName = tableName;
    }

    /** Returns the table {@code tableName} if it exists, or all tables if that is null. Concurrent DDL can make its table inconsistent. */
    public static Map<String, MysqlTable> readTables(
            MysqlConnection connection, String databaseName, @Nullable String tableName) throws SQLException {
        return new SchemaReader(connection, databaseName, tableName).readDefinitions();
    }

    private Map<String, MysqlTable> readDefinitions() throws SQLException {
        Map<String, List<List<String>>> engines =
                queryByTable("table_collation, engine", "tables", "table_schema", "AND table_type = 'BASE TABLE'");
        Map<String, List<List<String>>> columns = queryByTable(
                "column_name, column_type, is_nullable, extra LIKE '%auto_increment%', column_default IS NOT NULL OR generation_expression <> '', coalesce(generation_expression, ''), extra LIKE '%VIRTUAL GENERATED%', column_default IS NOT NULL AND extra NOT LIKE '%GENERATED%', coalesce(column_default, ''), character_set_name",
                "columns", "table_schema", "ORDER BY ordinal_position");
        Map<String, List<List<String>>> keys = queryByTable(
                "collation, column_name",
                "statistics",
                "table_schema",
                "AND index_name = 'PRIMARY' ORDER BY seq_in_index");
        // From 9.6 on, the SQL layer runs the cascades, and logs their rows.
        boolean logsCascades = connection.queryRows("SHOW GLOBAL VARIABLES LIKE 'innodb_native_foreign_keys'").stream()
                .anyMatch(row -> row.getLast().equals("OFF"));
        Map<String, List<List<String>>> cascades = logsCascades
                ? Map.of()
                : queryByTable(
                        "constraint_name",
                        "referential_constraints",
                        "constraint_schema",
                        "AND (update_rule IN ('CASCADE', 'SET NULL') OR delete_rule IN ('CASCADE', 'SET NULL')) ORDER BY constraint_name");
        Map<String, MysqlTable> tables = new TreeMap<>();
        engines.forEach((name, engineRows) -> {
            List<String> keyNames = keys.getOrDefault(name, List.of()).stream()
                    .map(List::getLast)
                    .toList();
            String problem =
                    findProblem(engineRows.getFirst().getLast(), keyNames, cascades.getOrDefault(name, List.of()));
            List<MysqlColumn> parsedColumns = new ArrayList<>();
            for (List<String> row : columns.getOrDefault(name, List.of())) {
                try {
                    boolean isAutoIncrement = row.get(4).equals("1");
                    MysqlType type = MysqlType.parse(SqlTokens.parse(row.get(2), SqlMode.EMPTY));
                    parsedColumns.add(new MysqlColumn(
                            0,
                            row.get(1),
                            type,
                            row.get(3).equals("YES"),
                            isAutoIncrement,
                            isAutoIncrement || row.get(5).equals("1"),
                            !row.get(6).isEmpty(),
                            false,
                            row.get(8).equals("1") ? formatConstant(type, row.get(9)) : null,
                            type.hasCharacterSet() ? ColumnClause.normalizeCharacterSetName(row.get(10)) : null));
                } catch (SqlTokens.UnknownSyntaxException _) {
                    problem =
                            "has column \"%s\" of the unknown type %s; change that type, or add the table to excluded_tables"
                                    .formatted(row.get(1), row.get(2));
                }
            }
            for (int index = 0; problem == null && index < parsedColumns.size(); index++) {
                List<String> row = columns.getOrDefault(name, List.of()).get(index);
                MysqlColumn column = parsedColumns.get(index);
                GenerationExpression expression = new GenerationExpression(row.get(6), column, parsedColumns);
                if (keyNames.contains(column.name()) && hasEqualLabels(column.type())) {
                    problem =
                            "has key column \"%s\" with equal labels, so different keys have one text; rename one label, or add the table to excluded_tables"
                                    .formatted(column.name());
                } else if (row.get(7).equals("1") && expression.dependsOnTimeZone()) {
                    problem =
                            "has virtual column \"%s\", whose value depends on each session's time zone; make it STORED, or add the table to excluded_tables"
                                    .formatted(column.name());
                } else if (column.isGenerated() && expression.dependsOnSession()) {
                    parsedColumns.set(
                            index,
                            column.withSessionDependency(
                                    row.get(7).equals("1") && row.get(6).contains(GenerationExpression.ESCAPE_MARKER)));
                }
            }
            String characterSetName =
                    ColumnClause.normalizeCharacterSetName(engineRows.getFirst().get(1));
            tables.put(
                    name,
                    new MysqlTable(
                            0,
                            name,
                            parsedColumns,
                            keyNames,
                            problem,
                            0,
                            0,
                            characterSetName,
                            listDescendingIndexes(keys.getOrDefault(name, List.of()))));
        });
        return tables;
    }

    private static List<Integer> listDescendingIndexes(List<List<String>> keyRows) {
        return IntStream.range(0, keyRows.size())
                .filter(index -> keyRows.get(index).get(1).equals("D"))
                .boxed()
                .toList();
    }

    private static boolean hasEqualLabels(MysqlType type) {
        List<String> exactLabels =
                type.labels().stream().filter(label -> !label.contains("?")).toList();
        return exactLabels.stream().distinct().count() < exactLabels.size();
    }

    /** Returns a literal default in the mirror's format, or null if {@code information_schema} can have altered it. */
    private static @Nullable String formatConstant(MysqlType type, String text) {
        boolean isExact = switch (type.kind()) {
            case INTEGER, DECIMAL, DOUBLE, YEAR, DATE, DATETIME -> true;
            // It prints a question mark for a character outside the Basic Multilingual Plane.
            case CHAR, VARCHAR, ENUM, SET -> !text.contains("?");
            default -> false;
        };
        try {
            DataType mirrored = type.toMirroredType();
            return isExact
                    ? TextFormat.formatObject(
                            mirrored, TextFormat.parseObject(mirrored, text, ZoneOffset.UTC), ZoneOffset.UTC)
                    : null;
        } catch (LivemirrorException _) {
            return null;
        }
    }

    private static @Nullable String findProblem(String engine, List<String> keyNames, List<List<String>> cascades) {
        String problem;
        if (keyNames.isEmpty()) {
            problem = "has no primary key; add one";
        } else if (!engine.equals("InnoDB")) {
            problem = "uses the storage engine " + engine + "; run ALTER TABLE ... ENGINE = InnoDB";
        } else if (!cascades.isEmpty()) {
            problem =
                    "has foreign key \"%s\" with CASCADE or SET NULL, whose changes the binary log omits; remove that action, use MySQL 9.6 or later without innodb_native_foreign_keys"
                            .formatted(cascades.getFirst().getLast());
        } else {
            return null;
        }
        return problem + ", or add the table to excluded_tables";
    }

    /** Returns rows that start with the table's name. */
    private Map<String, List<List<String>>> queryByTable(
            String items, String viewName, String schemaColumnName, String clauses) throws SQLException {
        String tableFilter = tableName == null ? "" : "AND table_name = " + MysqlConnection.quoteLiteral(tableName);
        return connection
                .queryRows("SELECT table_name, %s FROM information_schema.%s WHERE %s = %s %s %s"
                        .formatted(
                                items,
                                viewName,
                                schemaColumnName,
                                MysqlConnection.quoteLiteral(databaseName),
                                tableFilter,
                                clauses))
                .stream()
                .collect(Collectors.groupingBy(List::getFirst));
    }
}
