package io.livemirror.connector.mysql.schema;

import io.livemirror.definition.ddl.TypeWidening;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the clauses of one ALTER TABLE. As in the server, DROP, MODIFY, CHANGE and RENAME COLUMN name the columns before the
 * statement, and AFTER names those after it.
 */
final class TableAlteration {
    static final Set<String> INDEX_KEYWORDS =
            Set.of("INDEX", "KEY", "UNIQUE", "FULLTEXT", "SPATIAL", "CONSTRAINT", "CHECK", "FOREIGN", "PRIMARY");

    /** Each takes one value, and changes no row. */
    private static final Set<String> HARMLESS_OPTIONS = Set.of(
            "ALGORITHM",
            "LOCK",
            "COMMENT",
            "AUTO_INCREMENT",
            "ROW_FORMAT",
            "KEY_BLOCK_SIZE",
            "COMPRESSION",
            "ENCRYPTION",
            "STATS_AUTO_RECALC",
            "STATS_PERSISTENT",
            "STATS_SAMPLE_PAGES",
            "CHARSET",
            "COLLATE",
            "TABLESPACE");

    /** A new or moved column. */
    private record Insertion(MysqlColumn column, ColumnClause clause) {}

    private final MysqlTable table;
    private final LoggedStatement statement;
    private final List<MysqlColumn> columns;
    private final List<Insertion> insertions = new ArrayList<>();
    private int maxColumnNumber;
    private boolean changesRows;
    private boolean isUnknown;
    private String algorithm = "DEFAULT";
    private @Nullable String characterSetName;
    private boolean hasInheritedCharacterSet;

    TableAlteration(MysqlTable table, LoggedStatement statement) {
        this.table = table;
        this.statement = statement;
        characterSetName = table.characterSetName();
        columns = new ArrayList<>(table.columns());
        maxColumnNumber = table.maxColumnNumber();
        isUnknown = table.problem() != null;
    }

    /** Returns whether the result of {@link #buildTable} is only an approximation, which carries the column numbers to a reading. */
    boolean isUnknown() {
        return isUnknown;
    }

    void applyClause(SqlTokens tokens) {
        try {
            parseClause(tokens);
        } catch (SqlTokens.UnknownSyntaxException _) {
            isUnknown = true;
        }
    }

    /** Takes the algorithm from the rest of a CREATE INDEX or DROP INDEX. */
    void applyIndexOptions(SqlTokens tokens) {
        while (!tokens.isAtEnd()) {
            switch (tokens.peekKeyword()) {
                case "(" -> tokens.readGroup();
                case "ALGORITHM" -> parseOptions(tokens);
                default -> tokens.readToken();
            }
        }
    }

    MysqlTable buildTable() {
        try {
            for (Insertion insertion : insertions) {
                String predecessorName = insertion.clause.predecessorName;
                columns.add(
                        insertion.clause.isFirst
                                ? 0
                                : predecessorName == null
                                        ? columns.size()
                                        : columns.indexOf(getColumn(columns, predecessorName)) + 1,
                        insertion.column);
            }
            SqlTokens.requireSyntax(columns.stream()
                            .map(column -> column.name().toLowerCase(Locale.ROOT))
                            .distinct()
                            .count()
                    == columns.size());
            List<String> keyNames = table.keyNames().stream()
                    .map(name -> columns.get(getIndex(getColumn(table.columns(), name)))
                            .name())
                    .toList();
            return new MysqlTable(
                    table.id(),
                    table.name(),
                    columns,
                    keyNames,
                    table.problem(),
                    maxColumnNumber,
                    table.reloadCount() + (changesRows || mayCopyChangeValues() || mayRewriteExpressions() ? 1 : 0),
                    characterSetName,
                    table.descendingKeyIndexes());
        } catch (SqlTokens.UnknownSyntaxException _) {
            isUnknown = true;
            return table;
        }
    }

    private void parseClause(SqlTokens tokens) {
        if (Stream.of("ADD", "REORGANIZE", "COALESCE", "ANALYZE", "OPTIMIZE", "REBUILD")
                .anyMatch(verb -> tokens.acceptKeywords(verb, "PARTITION"))) {
            // A reorganization silently deletes the rows that no new partition accepts. The server checks that ranges
            // cover
            // the old ones, but compares their bounds as signed numbers.
            changesRows |= tokens.containsKeyword("INTO")
                    && (tokens.containsKeyword("IN")
                            || (tokens.containsKeyword("THAN")
                                    && !tokens.containsKeyword("MAXVALUE")
                                    && hasUnsignedKey()));
        } else if (tokens.acceptKeywords("ADD")) {
            parseAddition(tokens);
        } else if (tokens.acceptKeywords("DROP")) {
            parseRemoval(tokens);
        } else if (tokens.acceptKeywords("MODIFY")) {
            tokens.acceptKeywords("COLUMN");
            parseModification(tokens.peekToken().text(), tokens);
        } else if (tokens.acceptKeywords("CHANGE")) {
            tokens.acceptKeywords("COLUMN");
            parseModification(tokens.readName(), tokens);
        } else if (tokens.acceptKeywords("RENAME", "COLUMN")) {
            MysqlColumn old = getColumn(table.columns(), tokens.readName());
            tokens.requireKeywords("TO");
            columns.set(getIndex(old), old.withName(tokens.readName()));
        } else if (tokens.acceptKeywords("DISABLE", "KEYS") || tokens.acceptKeywords("ENABLE", "KEYS")) {
            // mysqldump writes these around each table's rows. They affect only indexes.
            parseOptions(tokens);
        } else if (!tokens.acceptKeywords("ALTER") && !tokens.acceptKeywords("RENAME")) {
            // ALTER changes a default, a visibility or a check, and the remaining RENAME an index.
            parseOptions(tokens);
        }
    }

    private void parseAddition(SqlTokens tokens) {
        if (INDEX_KEYWORDS.contains(tokens.peekKeyword())) {
            SqlTokens.requireSyntax(!tokens.containsKeyword("PRIMARY", "CASCADE", "SET"));
            return;
        }
        tokens.acceptKeywords("COLUMN");
        for (SqlTokens definition :
                tokens.peekKeyword().equals("(") ? tokens.readGroup().splitAtCommas() : List.of(tokens)) {
            ColumnClause clause = parseColumn(definition);
            String missingValue = clause.computeMissingValue();
            insertions.add(new Insertion(
                    clause.createColumn(++maxColumnNumber, missingValue, characterSetName != null), clause));
        }
    }

    private void parseRemoval(SqlTokens tokens) {
        if (INDEX_KEYWORDS.contains(tokens.peekKeyword())) {
            while (!tokens.isAtEnd()) {
                SqlTokens.requireSyntax(!tokens.readName().equalsIgnoreCase("PRIMARY"));
            }
            return;
        }
        SqlTokens.requireSyntax(!tokens.acceptKeywords("PARTITION"));
        tokens.acceptKeywords("COLUMN");
        columns.remove(getIndex(getColumn(table.columns(), tokens.readName())));
    }

    private void parseModification(String oldName, SqlTokens tokens) {
        MysqlColumn old = getColumn(table.columns(), oldName);
        int index = getIndex(old);
        // The rename counts even if the rest of the clause is unknown.
        columns.set(index, old.withName(tokens.peekToken().text()));
        ColumnClause clause = parseColumn(tokens);
        boolean keepsValues = clause.keepsValuesOf(old);
        changesRows |= !keepsValues || hasGeneratedColumn();
        boolean keepsMissingValue =
                keepsValues && TypeWidening.isWidening(old.type().toMirroredType(), clause.type.toMirroredType());
        MysqlColumn column = clause.createColumn(
                old.number(), keepsMissingValue ? old.missingValue() : null, characterSetName != null);
        if (characterSetName != null
                && old.type().kind() == MysqlType.Kind.DATETIME
                && clause.type.kind() == MysqlType.Kind.TIMESTAMP
                && ZoneOffset.UTC.equals(statement.settings().findFixedOffset())) {
            column = column.withConversionInUtc();
        }
        if (clause.isFirst || clause.predecessorName != null) {
            columns.remove(index);
            insertions.add(new Insertion(column, clause));
        } else {
            columns.set(index, column);
        }
    }

    private ColumnClause parseColumn(SqlTokens tokens) {
        ColumnClause clause = new ColumnClause(tokens, statement, characterSetName);
        hasInheritedCharacterSet |= clause.inheritsCharacterSet;
        return clause;
    }

    /** The new default also applies to the columns of earlier clauses. */
    private void setCharacterSet(String name) {
        SqlTokens.requireSyntax(
                !name.equals("default") && (!hasInheritedCharacterSet || name.equals(characterSetName)));
        characterSetName = characterSetName == null ? null : name;
    }

    private void parseOptions(SqlTokens tokens) {
        while (!tokens.isAtEnd() && !tokens.acceptKeywords("FORCE")) {
            tokens.acceptKeywords("DEFAULT");
            String option = tokens.acceptKeywords("CHARACTER", "SET") ? "CHARSET" : tokens.readKeyword();
            tokens.acceptKeywords("=");
            String value = tokens.readToken().text();
            if (option.equals("ALGORITHM")) {
                algorithm = value.toUpperCase(Locale.ROOT);
            } else if (option.equals("CHARSET") || option.equals("COLLATE")) {
                setCharacterSet(ColumnClause.normalizeCharacterSetName(value));
            }
            SqlTokens.requireSyntax(
                    HARMLESS_OPTIONS.contains(option) || (option.equals("ENGINE") && value.equalsIgnoreCase("InnoDB")));
        }
    }

    /**
     * The log does not show whether the server chose a copy, which a session's old_alter_table forces for any clause. A copy computes the
     * generated columns again, and converts each TIMESTAMP to the session's local time and back.
     */
    private boolean mayCopyChangeValues() {
        boolean mayShiftTimestamps = statement.settings().mayShiftTimestamps();
        return !algorithm.equals("INSTANT")
                && !algorithm.equals("INPLACE")
                && table.columns().stream()
                        .anyMatch(column -> column.dependsOnSession()
                                || (mayShiftTimestamps && column.type().kind() == MysqlType.Kind.TIMESTAMP));
    }

    /**
     * With any algorithm, the server parses the stored generation expressions under the statement's sql_mode and stores the result.
     * NO_BACKSLASH_ESCAPES turns their escape sequences into plain characters, which changes a virtual column at once. That also
     * happens under another mode, if the server has cached the table since a statement under that one.
     */
    private boolean mayRewriteExpressions() {
        return table.columns().stream()
                .anyMatch(column -> column.dependsOnSession()
                        && !(statement.mode().hasBackslashEscapes() && column.lacksVirtualEscapes()));
    }

    private boolean hasUnsignedKey() {
        return table.keyNames().stream()
                .map(name -> getColumn(table.columns(), name).type())
                .anyMatch(type -> type.isUnsigned() || type.kind() == MysqlType.Kind.BIT);
    }

    /** The server computes such a column again, from the new types and collations. */
    private boolean hasGeneratedColumn() {
        return table.columns().stream().anyMatch(MysqlColumn::isGenerated);
    }

    private int getIndex(MysqlColumn old) {
        return IntStream.range(0, columns.size())
                .filter(index -> columns.get(index).number() == old.number())
                .findFirst()
                .orElseThrow(SqlTokens.UnknownSyntaxException::new);
    }

    private static MysqlColumn getColumn(List<MysqlColumn> candidates, String name) {
        MysqlColumn column = MysqlTable.findColumn(candidates, name);
        if (column == null) {
            throw new SqlTokens.UnknownSyntaxException();
        }
        return column;
    }
}
