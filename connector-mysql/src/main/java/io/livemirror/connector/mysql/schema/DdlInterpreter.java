package io.livemirror.connector.mysql.schema;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Derives the schema after a logged statement from the schema before it. Only a form that provably keeps the rows avoids a reload,
 * and an unknown one leaves the definition to a reading of the server.
 */
public final class DdlInterpreter {
    private static final Set<String> HARMLESS_VERBS =
            Set.of("GRANT", "REVOKE", "FLUSH", "ANALYZE", "SET", "INSTALL", "UNINSTALL");

    /** Stands for any table that is not followed. No table has an empty name. */
    private static final String UNFOLLOWED = "";

    /** {@code affectedNames} has the tables that the statement can have created, altered, renamed or dropped. */
    public record Result(
            DatabaseSchema schema,
            Set<String> affectedNames,
            @Nullable MysqlTable truncatedTable) {}

    private final String databaseName;
    private final UnaryOperator<String> nameFolding;
    private final LoggedStatement statement;
    private final SqlTokens tokens;
    private final Map<String, MysqlTable> tables;
    private final Set<String> pendingNames;
    private final Set<String> workTableNames;
    private final Set<String> affectedNames = new TreeSet<>();
    private @Nullable MysqlTable truncatedTable;
    private int nextTableId;

    private DdlInterpreter(
            DatabaseSchema schema, String databaseName, UnaryOperator<String> nameFolding, LoggedStatement statement) {
        this.databaseName = databaseName;
        this.nameFolding = nameFolding;
        this.statement = statement;
        tokens = SqlTokens.parse(statement.sql(), statement.mode());
        tables = new TreeMap<>(schema.tablesByName());
        pendingNames = new TreeSet<>(schema.pendingNames());
        workTableNames = new TreeSet<>(schema.workTableNames());
        nextTableId = schema.nextTableId();
    }

    /** {@code nameFolding} converts the name of a table or a database to the one that the server stores. */
    public static Result applyStatement(
            DatabaseSchema schema, String databaseName, UnaryOperator<String> nameFolding, LoggedStatement statement) {
        DdlInterpreter interpreter = new DdlInterpreter(schema, databaseName, nameFolding, statement);
        try {
            interpreter.interpretStatement();
        } catch (SqlTokens.UnknownSyntaxException _) {
            // This includes DML in statement format, which can reach any table through a trigger, a view or a function.
            if (statement.mayAccessDatabase(databaseName) || interpreter.tokens.containsQualifier(databaseName)) {
                schema.tablesByName().keySet().forEach(interpreter::markUnknown);
            }
        }
        return new Result(
                new DatabaseSchema(
                        interpreter.tables,
                        interpreter.pendingNames,
                        interpreter.nextTableId,
                        interpreter.workTableNames,
                        schema.maxUnmatchedNumbers()),
                interpreter.affectedNames,
                interpreter.truncatedTable);
    }

    private void interpretStatement() {
        String verb = tokens.readKeyword();
        boolean isOnTable = tokens.acceptKeywords("TABLE") || tokens.acceptKeywords("TABLES");
        if (statement.mayUseTemporaryTable() && (verb.equals("TRUNCATE") || (isOnTable && verb.equals("ALTER")))) {
            // In statement format, the name can mean a temporary table that hides the followed one.
            markUnknown(readTableName(tokens));
            return;
        }
        switch (isOnTable ? verb + " TABLE" : verb) {
            case "CREATE TABLE" -> {
                boolean isConditional = tokens.acceptKeywords("IF", "NOT", "EXISTS");
                String name = readTableName(tokens);
                if (!isConditional || !tables.containsKey(name)) {
                    markUnknown(name);
                }
            }
            case "ALTER TABLE" -> alterTable(readTableName(tokens));
            case "RENAME TABLE" -> renameTables();
            case "DROP TABLE" -> {
                tokens.acceptKeywords("IF", "EXISTS");
                for (SqlTokens item : tokens.splitAtCommas()) {
                    moveTable(readTableName(item), UNFOLLOWED);
                }
            }
            case "TRUNCATE", "TRUNCATE TABLE" -> truncatedTable = tables.get(readTableName(tokens));
            case "DROP" -> dropObject();
            case "OPTIMIZE TABLE", "REPAIR TABLE" -> tokens.splitAtCommas().forEach(this::rebuildTable);
            case "CREATE" -> createObject();
            case "ALTER", "RENAME" -> {}
            default -> SqlTokens.requireSyntax(HARMLESS_VERBS.contains(verb));
        }
    }

    private void createObject() {
        if (Set.of("UNIQUE", "FULLTEXT", "SPATIAL").contains(tokens.peekKeyword())) {
            tokens.readToken();
        }
        if (tokens.acceptKeywords("INDEX")) {
            while (!tokens.acceptKeywords("ON")) {
                tokens.readToken();
            }
            rebuildTable(tokens);
        }
    }

    /** Follows a statement that the server runs as an ALTER TABLE which keeps the columns. {@code source} starts with the table's name. */
    private void rebuildTable(SqlTokens source) {
        tables.computeIfPresent(readTableName(source), (name, table) -> {
            TableAlteration alteration = new TableAlteration(table, statement);
            alteration.applyIndexOptions(source);
            // A pending table can have columns that are not known yet.
            return pendingNames.contains(name) ? table.withReload() : alteration.buildTable();
        });
    }

    private void dropObject() {
        if (tokens.acceptKeywords("DATABASE") || tokens.acceptKeywords("SCHEMA")) {
            tokens.acceptKeywords("IF", "EXISTS");
            if (foldName(tokens.readName()).equals(databaseName)) {
                tables.clear();
                pendingNames.clear();
                workTableNames.clear();
            }
        } else if (tokens.acceptKeywords("INDEX")) {
            boolean isPrimary = tokens.readName().equalsIgnoreCase("PRIMARY");
            tokens.requireKeywords("ON");
            if (isPrimary) {
                markUnknown(readTableName(tokens));
            } else {
                rebuildTable(tokens);
            }
        }
    }

    private void alterTable(String name) {
        MysqlTable table = tables.get(name);
        TableAlteration alteration = table == null ? null : new TableAlteration(table, statement);
        String newName = name;
        boolean isExchange = tokens.containsKeyword("EXCHANGE") && tokens.containsKeyword("TABLE");
        for (SqlTokens clause : tokens.splitAtCommas()) {
            if (clause.acceptKeywords("EXCHANGE", "PARTITION")) {
                clause.readName();
                clause.requireKeywords("WITH", "TABLE");
                markUnknown(readTableName(clause));
            } else if (!clause.containsKeyword("COLUMN", "INDEX", "KEY") && clause.acceptKeywords("RENAME")) {
                if (Set.of("TO", "AS", "=").contains(clause.peekKeyword())) {
                    clause.readToken();
                }
                newName = readTableName(clause);
            } else if (alteration != null) {
                alteration.applyClause(clause);
            }
        }
        if (alteration != null) {
            tables.put(name, alteration.buildTable());
        }
        if (alteration == null
                || alteration.isUnknown()
                || isExchange
                || pendingNames.contains(name)
                || SqlTokens.hasAmbiguousStrings(statement.sql(), statement.mode())) {
            markUnknown(name);
        }
        moveTable(name, newName);
        removeWorkTables();
    }

    /** An unfollowed table that replaces one has that one's definition until its reading. It has its own id, so no right follows. */
    private void renameTables() {
        Map<String, MysqlTable> previous = Map.copyOf(tables);
        for (SqlTokens pair : tokens.splitAtCommas()) {
            String oldName = readTableName(pair);
            pair.requireKeywords("TO");
            moveTable(oldName, readTableName(pair));
        }
        removeWorkTables();
        for (String name : pendingNames) {
            MysqlTable replaced = previous.get(name);
            if (replaced != null && tables.values().stream().noneMatch(table -> table.id() == replaced.id())) {
                tables.computeIfAbsent(name, _ -> replaced.withId(nextTableId++));
            }
        }
    }

    private void moveTable(String oldName, String newName) {
        MysqlTable table = tables.remove(oldName);
        boolean isPending = pendingNames.remove(oldName) || table == null;
        workTableNames.remove(oldName);
        if (newName.equals(UNFOLLOWED)) {
            return;
        }
        if (table != null) {
            tables.put(newName, table.withName(newName));
        }
        if (isPending || DatabaseSchema.isWorkTable(newName)) {
            markUnknown(newName);
        }
    }

    private void removeWorkTables() {
        tables.keySet().removeIf(DatabaseSchema::isWorkTable);
    }

    private void markUnknown(String name) {
        affectedNames.add(name);
        tables.computeIfPresent(name, (_, table) -> table.withReload());
        if (!name.equals(UNFOLLOWED)) {
            (DatabaseSchema.isWorkTable(name) ? workTableNames : pendingNames).add(name);
        }
    }

    private String readTableName(SqlTokens source) {
        String qualifier = statement.databaseName();
        String name = source.readName();
        if (source.acceptKeywords(".")) {
            qualifier = name;
            name = source.readName();
        }
        if (!foldName(qualifier).equals(databaseName)) {
            return UNFOLLOWED;
        }
        affectedNames.add(foldName(name));
        return foldName(name);
    }

    private String foldName(String name) {
        return nameFolding.apply(name);
    }
}
