package io.livemirror.connector.mysql.schema;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The side effects of a statement on a {@link DeclaredTable}. Its text lacks the time zone that the binary log has for a copy of the
 * table, so a clause counts as a copy unless InnoDB runs it in place by default. journal/bugs/kafka21-mysql-table-copy.md has the method.
 */
final class ReportedAlteration {
    private static final Set<String> METADATA_OPTIONS =
            Set.of("LOCK", "COMMENT", "AUTO_INCREMENT", "STATS_AUTO_RECALC", "STATS_PERSISTENT", "STATS_SAMPLE_PAGES");
    private static final int MAX_SHORT_LENGTH = 255;
    private static final Map<String, Integer> MAX_CHARACTER_BYTES =
            Map.of("utf8mb4", 4, "utf8mb3", 3, "latin1", 1, "ascii", 1);

    private final DeclaredTable table;
    private final List<MysqlColumn> columns;

    /** By old name, the declaration of each modified column. */
    private final Map<String, ColumnDeclaration> modifications = new HashMap<>();

    /** By old name, the new name of each renamed column, or an empty text for a dropped or modified one. */
    private final Map<String, String> newNames = new HashMap<>();

    private final List<ColumnDeclaration> additions = new ArrayList<>();

    /** The table's traits with the statement's indexes. */
    private TableTraits traits;

    private String collationName;
    private String algorithm = "DEFAULT";
    private int clauseCount;
    private boolean isKnown = true;
    private boolean needsCopy;

    /** Whether a clause is in place only as the statement's single one. */
    private boolean needsCopyIfCombined;

    /** Whether the rows are written again, which InnoDB can do in place unless the table has a full-text index. */
    private boolean needsRebuild;

    private boolean convertsTexts;

    /** Whether {@code old_alter_table} makes the statement a copy. It spares one that only renames the table or switches its keys. */
    private boolean altersDefinition;

    private boolean isIndexStatement;

    ReportedAlteration(DeclaredTable table, String sql) {
        this.table = table;
        traits = table.traits();
        columns = table.toMysqlTable(0, "").columns();
        collationName = traits.collationName();
        SqlTokens tokens = StatementEffect.parseTokens(sql);
        try {
            if (tokens.acceptKeywords("ALTER", "TABLE")) {
                do {
                    tokens.readName();
                } while (tokens.acceptKeywords("."));
                tokens.splitAtCommas().forEach(this::parseClause);
            } else if (tokens.containsKeyword("INDEX") && !tokens.containsKeyword("TABLE")) {
                altersDefinition = true;
                isIndexStatement = true;
                addIndex(tokens);
                while (!tokens.isAtEnd()) {
                    if (tokens.readKeyword().equals("ALGORITHM")) {
                        tokens.acceptKeywords("=");
                        needsCopy |= tokens.peekKeyword().equals("COPY");
                        altersDefinition = !tokens.peekKeyword().equals("INPLACE");
                    }
                }
            } else {
                needsRebuild = tokens.acceptKeywords("OPTIMIZE") || tokens.acceptKeywords("REPAIR");
            }
        } catch (SqlTokens.UnknownSyntaxException _) {
            isKnown = false;
        }
    }

    TableTraits buildTraits() {
        Map<String, String> collationNames = renameKeys(traits.collationNames());
        TableTraits next = new TableTraits(
                isKnown && traits.isKnown(),
                collationName,
                collationNames,
                renameKeys(traits.expressions()),
                traits.hasFullTextIndex(),
                traits.hasFunctionalIndex(),
                newNames.getOrDefault(traits.notNullColumnName(), traits.notNullColumnName()));
        if (convertsTexts) {
            collationNames.replaceAll((_, _) -> collationName);
        }
        for (ColumnDeclaration column : modifications.values()) {
            next = next.withColumn(column);
        }
        for (ColumnDeclaration column : additions) {
            next = next.withColumn(column);
        }
        return next;
    }

    /** Returns whether the statement is only a CONVERT TO the character set that each column already has. */
    boolean onlyConvertsToSameSet() {
        String name = ColumnClause.normalizeCharacterSetName(collationName);
        return isKnown
                && convertsTexts
                && clauseCount == 1
                && columns.stream()
                        .allMatch(column -> column.type().hasCharacterSet()
                                ? name.equals(column.characterSetName())
                                // FLOAT also stands for an unknown type.
                                : column.type().kind() != MysqlType.Kind.FLOAT
                                        || getDeclaredType(column).startsWith("FLOAT"));
    }

    /** Returns whether a generated column or a TIMESTAMP can have another value afterwards. */
    boolean mayRecomputeValues(boolean hasFixedTimeZone, boolean hasOldAlterTable) {
        if (columns.stream().anyMatch(column -> isExpressionInput(column) && !keepsOperand(column))
                || mayRewriteVirtualColumn()) {
            return true;
        }
        return mayCopyTable(hasOldAlterTable)
                && (!traits.isKnown()
                        || columns.stream()
                                .anyMatch(column -> dependsOnSession(column)
                                        || (!hasFixedTimeZone && column.type().kind() == MysqlType.Kind.TIMESTAMP)));
    }

    /** The text lacks the statement's sql_mode. Under NO_BACKSLASH_ESCAPES, any algorithm turns an escape sequence into plain characters. */
    private boolean mayRewriteVirtualColumn() {
        return (!isKnown || altersDefinition || isIndexStatement || needsRebuild)
                && renameKeys(traits.expressions()).values().stream()
                        .anyMatch(expression -> expression.contains(GenerationExpression.ESCAPE_MARKER)
                                && !expression.endsWith(ColumnDeclaration.STORED_MARKER));
    }

    private boolean mayCopyTable(boolean hasOldAlterTable) {
        if (algorithm.equals("INSTANT") || algorithm.equals("INPLACE")) {
            return false;
        }
        boolean hasVirtualColumn =
                traits.hasFunctionalIndex() || !traits.expressions().isEmpty();
        boolean changesColumns = !additions.isEmpty() || !newNames.isEmpty();
        return !isKnown
                || needsCopy
                || (hasOldAlterTable && (altersDefinition || needsRebuild))
                || convertsTexts
                || algorithm.equals("COPY")
                || (clauseCount > 1
                        && (needsCopyIfCombined
                                || traits.hasFullTextIndex()
                                || traits.hasFunctionalIndex()
                                || (hasVirtualColumn && changesColumns)))
                || (traits.hasFullTextIndex() && needsRebuild)
                || additions.stream()
                        .anyMatch(column -> column.evaluatesRows || (column.expression != null && hasVirtualColumn))
                || columns.stream().anyMatch(column -> !isModifiedInPlace(column));
    }

    private void parseClause(SqlTokens tokens) {
        if (tokens.acceptKeywords("ALGORITHM")) {
            tokens.acceptKeywords("=");
            algorithm = tokens.readToken().text().toUpperCase(Locale.ROOT);
            return;
        }
        clauseCount += tokens.peekKeyword().equals("LOCK") ? 0 : 1;
        altersDefinition |= !Set.of("LOCK", "RENAME", "ENABLE", "DISABLE").contains(tokens.peekKeyword())
                || tokens.containsKeyword("COLUMN", "INDEX", "KEY");
        if (tokens.containsKeyword("PARTITION", "PARTITIONING")) {
            // The storage engine moves rows between existing partitions without converting them.
            needsCopy |= tokens.containsKeyword("BY", "PARTITIONING");
            if (Set.of("ADD", "REORGANIZE", "COALESCE", "ANALYZE", "REBUILD").stream()
                    .anyMatch(verb -> tokens.acceptKeywords(verb, "PARTITION"))) {
                return;
            }
        }
        if (tokens.acceptKeywords("ADD")) {
            parseAddition(tokens);
        } else if (tokens.acceptKeywords("DROP")) {
            if (!TableAlteration.INDEX_KEYWORDS.contains(tokens.peekKeyword())) {
                tokens.acceptKeywords("COLUMN");
                newNames.put(foldName(tokens.readName()), "");
                needsRebuild = true;
            }
        } else if (tokens.acceptKeywords("MODIFY")) {
            tokens.acceptKeywords("COLUMN");
            parseModification(tokens.peekToken().text(), tokens);
        } else if (tokens.acceptKeywords("CHANGE")) {
            tokens.acceptKeywords("COLUMN");
            parseModification(tokens.readName(), tokens);
        } else if (tokens.acceptKeywords("RENAME", "COLUMN")) {
            String oldName = foldName(tokens.readName());
            tokens.requireKeywords("TO");
            newNames.put(oldName, foldName(tokens.readName()));
        } else if (tokens.acceptKeywords("ALTER")) {
            needsCopy |= tokens.containsKeyword("ENFORCED") && !tokens.containsKeyword("NOT");
        } else if (tokens.containsKeyword("KEYS")) {
            needsCopyIfCombined = true;
        } else if (!tokens.acceptKeywords("RENAME")) {
            parseOptions(tokens);
        }
    }

    private void parseAddition(SqlTokens tokens) {
        if (TableAlteration.INDEX_KEYWORDS.contains(tokens.peekKeyword())) {
            addIndex(tokens);
            needsCopy |= tokens.containsKeyword("CHECK", "FOREIGN", "PRIMARY");
            return;
        }
        tokens.acceptKeywords("COLUMN");
        needsRebuild = true;
        for (SqlTokens definition :
                tokens.peekKeyword().equals("(") ? tokens.readGroup().splitAtCommas() : List.of(tokens)) {
            if (TableAlteration.INDEX_KEYWORDS.contains(definition.peekKeyword())) {
                parseAddition(definition);
            } else {
                needsCopy |= definition.containsKeyword("AUTO_INCREMENT", "SERIAL", "SRID");
                clauseCount += definition.containsKeyword("UNIQUE") ? 1 : 0;
                additions.add(new ColumnDeclaration(definition));
                needsCopyIfCombined |= additions.getLast().expression != null;
            }
        }
        clauseCount = Math.max(clauseCount, additions.size());
    }

    private void addIndex(SqlTokens definition) {
        needsCopy |= TableTraits.isFunctionalIndex(definition);
        needsCopyIfCombined |= definition.containsKeyword("FULLTEXT");
        traits = traits.withIndex(definition);
    }

    private void parseModification(String oldName, SqlTokens tokens) {
        clauseCount += tokens.containsKeyword("UNIQUE") ? 1 : 0;
        ColumnDeclaration column = new ColumnDeclaration(tokens);
        MysqlColumn old = MysqlTable.findColumn(columns, oldName);
        modifications.put(foldName(oldName), column);
        newNames.put(foldName(oldName), "");
        needsRebuild |= old == null || column.isMoved || column.isNullable != old.isNullable();
    }

    private void parseOptions(SqlTokens tokens) {
        convertsTexts |= tokens.acceptKeywords("CONVERT", "TO");
        collationName = TableTraits.parseCollationName(tokens.copyRemainder(), collationName);
        while (!tokens.isAtEnd()) {
            tokens.acceptKeywords("DEFAULT");
            String option = tokens.acceptKeywords("CHARACTER", "SET") ? "CHARSET" : tokens.readKeyword();
            needsRebuild |= !METADATA_OPTIONS.contains(option);
            needsCopy |= option.equals("ENCRYPTION") || option.equals("TABLESPACE");
            tokens.acceptKeywords("=");
            if (!tokens.isAtEnd()) {
                tokens.readToken();
            }
        }
    }

    private boolean isModifiedInPlace(MysqlColumn old) {
        ColumnDeclaration column = modifications.get(foldName(old.name()));
        if (column == null) {
            return true;
        }
        MysqlType type = column.type;
        if (type == null
                || type.kind() != old.type().kind()
                || column.evaluatesRows
                || column.isUnsigned != isUnsigned(old)
                || traits.expressions().containsKey(foldName(old.name()))
                || (type.hasCharacterSet()
                        && !column.resolveCollationName(collationName)
                                .equals(traits.collationNames().get(foldName(old.name()))))) {
            return false;
        }
        int oldCount = old.type().labels().size();
        return switch (type.kind()) {
            case VARCHAR ->
                keepsLengthPrefix(old, type, MAX_CHARACTER_BYTES.get(String.valueOf(old.characterSetName())));
            case VARBINARY -> keepsLengthPrefix(old, type, 1);
            case ENUM -> (oldCount > MAX_SHORT_LENGTH) == (type.labels().size() > MAX_SHORT_LENGTH);
            case SET ->
                Math.ceilDiv(oldCount, Byte.SIZE) == Math.ceilDiv(type.labels().size(), Byte.SIZE);
            default -> type.equals(old.type());
        };
    }

    /** A string of up to 255 bytes has a shorter prefix. {@code characterBytes} is null if it is unknown. */
    private static boolean keepsLengthPrefix(MysqlColumn old, MysqlType type, @Nullable Integer characterBytes) {
        return (characterBytes == null ? IntStream.rangeClosed(1, Integer.BYTES) : IntStream.of(characterBytes))
                .allMatch(size ->
                        (old.type().length() * size > MAX_SHORT_LENGTH) == (type.length() * size > MAX_SHORT_LENGTH));
    }

    /** Returns whether expressions see the same operand: an equal number, or an equal text in the same collation. */
    private boolean keepsOperand(MysqlColumn old) {
        ColumnDeclaration column = modifications.get(foldName(old.name()));
        if (convertsTexts && old.type().hasCharacterSet()) {
            return column == null
                    && collationName.equals(traits.collationNames().get(foldName(old.name())));
        }
        if (column == null) {
            return true;
        }
        MysqlType type = column.type;
        // Debezium does not tell ZEROFILL, which pads the number's text, from UNSIGNED.
        return type != null
                && type.kind() == old.type().kind()
                && type.scale() == old.type().scale()
                && !column.isUnsigned
                && !isUnsigned(old)
                && (type.kind() == MysqlType.Kind.INTEGER
                        || type.kind() == MysqlType.Kind.DECIMAL
                        || (type.kind() == MysqlType.Kind.VARCHAR
                                && column.resolveCollationName(collationName)
                                        .equals(traits.collationNames().get(foldName(old.name()))))
                        || isModifiedInPlace(old));
    }

    private boolean isExpressionInput(MysqlColumn column) {
        return traits.expressions().values().stream()
                .anyMatch(expression -> expression.contains("`" + foldName(column.name()) + "`"));
    }

    private boolean dependsOnSession(MysqlColumn column) {
        String expression = traits.expressions().get(foldName(column.name()));
        return expression != null && new GenerationExpression(expression, column, columns).dependsOnSession();
    }

    private boolean isUnsigned(MysqlColumn column) {
        return getDeclaredType(column).endsWith(" UNSIGNED");
    }

    private String getDeclaredType(MysqlColumn column) {
        return table.columns().get(column.number() - 1).type();
    }

    private Map<String, String> renameKeys(Map<String, String> valuesByName) {
        Map<String, String> renamed = new TreeMap<>();
        valuesByName.forEach((name, value) -> renamed.put(Objects.requireNonNullElse(newNames.get(name), name), value));
        renamed.remove("");
        return renamed;
    }

    private static String foldName(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
