package io.livemirror.connector.mysql.schema;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * What one statement does to the rows of {@link DeclaredTable}s, according to {@link DdlInterpreter}. Names of tables are folded, and
 * those in {@code newColumnNames} are in lower case.
 *
 * @param affectedNames the tables that the statement names or can reach
 * @param removedNames the tables that no longer exist under their names
 * @param changedNames the tables whose rows can differ from those that the name had
 * @param filledNames those of {@code changedNames} that can have rows even if all of {@code affectedNames} were empty
 * @param newColumnNames by table, the names that now denote another column than before
 * @param traitsByName those of the altered and the renamed tables, by new name
 * @param newNames those of the renamed tables, by former name
 * @param keptColumnNames by former name of an affected table, the new name of each column that it keeps, by former name and in the new order
 */
public record StatementEffect(
        Set<String> affectedNames,
        Set<String> removedNames,
        Set<String> changedNames,
        Set<String> filledNames,
        Map<String, Set<String>> newColumnNames,
        Map<String, TableTraits> traitsByName,
        Map<String, String> newNames,
        Map<String, SequencedMap<String, String>> keptColumnNames) {
    /** MySQL's default, STRICT_TRANS_TABLES. The text of a statement lacks its session's mode. */
    private static final SqlMode DEFAULT_MODE = new SqlMode(1 << 21);

    /**
     * {@code tablesByName} are those of {@code databaseName}. Unqualified names in {@code sql} belong to {@code defaultDatabaseName}.
     * {@code hasFixedTimeZone} tells whether the statement's session is in a zone without repeated hours, and
     * {@code hasOldAlterTable} whether it has {@code old_alter_table}.
     */
    public static StatementEffect compute(
            String databaseName,
            Map<String, DeclaredTable> tablesByName,
            UnaryOperator<String> nameFolding,
            boolean hasFixedTimeZone,
            boolean hasOldAlterTable,
            String defaultDatabaseName,
            String sql) {
        Map<String, MysqlTable> before = new TreeMap<>();
        tablesByName.forEach((name, table) -> before.put(name, table.toMysqlTable(before.size() + 1, name)));
        DdlInterpreter.Result result = DdlInterpreter.applyStatement(
                new DatabaseSchema(before, Set.of(), before.size() + 1),
                databaseName,
                nameFolding,
                new LoggedStatement(defaultDatabaseName, sql, DEFAULT_MODE, false, List.of()));
        Map<String, MysqlTable> after = result.schema().tablesByName();
        Set<String> affectedNames = result.affectedNames();
        Set<String> changedNames = new HashSet<>(result.schema().pendingNames());
        if (parseTokens(sql).acceptKeywords("CREATE", "TABLE")) {
            changedNames.retainAll(before.keySet());
        }
        Set<String> filledNames = new HashSet<>(changedNames);
        if (affectedNames.size() == 1
                && parseTokens(sql).acceptKeywords("ALTER", "TABLE")
                && !parseTokens(sql).containsKeyword("IMPORT", "EXCHANGE")) {
            filledNames.clear();
        }
        if (result.truncatedTable() != null) {
            changedNames.add(result.truncatedTable().name());
        }
        Map<Integer, MysqlTable> beforeById =
                before.values().stream().collect(Collectors.toMap(MysqlTable::id, table -> table));
        Map<String, Set<String>> newColumnNames = new HashMap<>();
        Map<String, TableTraits> traitsByName = new HashMap<>();
        Map<String, String> newNames = new HashMap<>();
        Map<String, SequencedMap<String, String>> keptColumnNames = new HashMap<>();
        after.forEach((name, table) -> {
            MysqlTable old = Objects.requireNonNull(beforeById.get(table.id()));
            if (!old.name().equals(name)) {
                newNames.put(old.name(), name);
            }
            boolean isReloaded = old.reloadCount() != table.reloadCount();
            if (isReloaded || !old.name().equals(name)) {
                changedNames.add(name);
            } else {
                newColumnNames.put(name, listNewColumnNames(old, table));
            }
            if (affectedNames.contains(old.name())) {
                keptColumnNames.put(old.name(), mapKeptColumnNames(old, table));
                ReportedAlteration alteration =
                        new ReportedAlteration(Objects.requireNonNull(tablesByName.get(old.name())), sql);
                traitsByName.put(name, alteration.buildTraits());
                if (alteration.mayRecomputeValues(hasFixedTimeZone, hasOldAlterTable)) {
                    changedNames.add(name);
                } else if (isReloaded && (onlyAddsColumns(sql) || alteration.onlyConvertsToSameSet())) {
                    changedNames.remove(name);
                }
            }
        });
        Set<String> removedNames = before.keySet().stream()
                .filter(name -> !after.containsKey(name) && (affectedNames.isEmpty() || affectedNames.contains(name)))
                .collect(Collectors.toSet());
        return new StatementEffect(
                affectedNames,
                removedNames,
                changedNames,
                filledNames,
                newColumnNames,
                traitsByName,
                newNames,
                keptColumnNames);
    }

    /** Returns whether {@code sql} declares a foreign key with CASCADE or SET NULL, whose changes the binary log omits. */
    public static boolean declaresCascade(String sql) {
        for (SqlTokens tokens = parseTokens(sql); !tokens.isAtEnd(); ) {
            if (tokens.acceptKeywords("ON", "DELETE") || tokens.acceptKeywords("ON", "UPDATE")) {
                if (tokens.acceptKeywords("CASCADE") || tokens.acceptKeywords("SET", "NULL")) {
                    return true;
                }
            } else {
                tokens.readToken();
            }
        }
        return false;
    }

    /** Returns whether {@code sql} can move rows between {@code databaseName}, which it names, and its session's default database. */
    public static boolean mayMoveRowsTo(String sql, String databaseName) {
        SqlTokens tokens = parseTokens(sql);
        return tokens.containsKeyword("RENAME", "EXCHANGE")
                && !tokens.containsKeyword("COLUMN", "INDEX")
                && tokens.containsQualifier(databaseName);
    }

    /** Returns whether {@code sql} can create or rename a table. */
    public static boolean mayCreateName(String sql) {
        SqlTokens tokens = parseTokens(sql);
        if (tokens.acceptKeywords("ALTER", "TABLE")) {
            while (!tokens.isAtEnd()) {
                if (tokens.readKeyword().equals("RENAME")
                        && !Set.of("COLUMN", "INDEX", "KEY").contains(tokens.peekKeyword())) {
                    return true;
                }
            }
        }
        return tokens.acceptKeywords("CREATE", "TABLE") || tokens.acceptKeywords("RENAME");
    }

    /** Returns whether {@code sql} can change the names, the order or the types of a table's columns. */
    public static boolean mayRedefineColumns(String sql) {
        SqlTokens tokens = parseTokens(sql);
        return tokens.acceptKeywords("ALTER", "TABLE")
                && tokens.containsKeyword("ADD", "DROP", "MODIFY", "CHANGE", "RENAME", "CONVERT");
    }

    /** Returns whether {@code sql} is an ALTER TABLE that ends with the table's name. */
    public static boolean isEmptyAlteration(String sql) {
        SqlTokens tokens = parseTokens(sql);
        if (!tokens.acceptKeywords("ALTER", "TABLE")) {
            return false;
        }
        while (!tokens.isAtEnd()) {
            tokens.readToken();
            if (!tokens.acceptKeywords(".")) {
                break;
            }
        }
        return tokens.isAtEnd();
    }

    /** The values of added columns can be unknown, but those of the others stay. */
    private static boolean onlyAddsColumns(String sql) {
        SqlTokens tokens = parseTokens(sql);
        return tokens.acceptKeywords("ALTER", "TABLE")
                && !tokens.containsKeyword("PRIMARY", "PARTITION", "IMPORT", "RENAME", "DROP", "MODIFY", "CHANGE")
                && !tokens.containsKeyword("CONVERT", "ENGINE", "DISCARD")
                && tokens.containsKeyword("ADD");
    }

    private static Set<String> listNewColumnNames(MysqlTable old, MysqlTable table) {
        return table.columns().stream()
                .filter(column -> old.columns().stream()
                        .noneMatch(other -> other.number() == column.number()
                                && other.name().equalsIgnoreCase(column.name())))
                .map(column -> column.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }

    private static SequencedMap<String, String> mapKeptColumnNames(MysqlTable old, MysqlTable table) {
        SequencedMap<String, String> names = new LinkedHashMap<>();
        for (MysqlColumn column : table.columns()) {
            old.columns().stream()
                    .filter(other -> other.number() == column.number())
                    .forEach(other -> names.put(other.name(), column.name()));
        }
        return names;
    }

    static SqlTokens parseTokens(String sql) {
        return SqlTokens.parse(sql, DEFAULT_MODE);
    }
}
