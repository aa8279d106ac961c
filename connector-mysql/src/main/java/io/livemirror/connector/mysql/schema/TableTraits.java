package io.livemirror.connector.mysql.schema;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * The properties of a table that only the text of its DDL tells, and that decide whether a later statement changes its values. Names of
 * columns are in lower case.
 *
 * @param isKnown false if the table derives from one whose DDL was not seen
 * @param collationName the table's default, or {@link #INHERITED_COLLATION}. Different names can denote one collation.
 * @param collationNames by column with a character set
 * @param expressions by generated column; see {@link ColumnDeclaration#expression}
 * @param hasFullTextIndex whether it has ever had one
 * @param hasFunctionalIndex whether it has ever had an index on an expression, which is a hidden virtual column
 * @param notNullColumnName the AUTO_INCREMENT column if it is known to be NOT NULL, or an empty text. Debezium ignores that the attribute implies it.
 */
public record TableTraits(
        boolean isKnown,
        String collationName,
        Map<String, String> collationNames,
        Map<String, String> expressions,
        boolean hasFullTextIndex,
        boolean hasFunctionalIndex,
        String notNullColumnName) {
    /** Stands for the default of the database when the table was created. */
    private static final String INHERITED_COLLATION = "";

    public static final TableTraits UNKNOWN =
            new TableTraits(false, INHERITED_COLLATION, Map.of(), Map.of(), true, true, "");

    /**
     * Returns {@link #UNKNOWN} unless {@code sql} is a CREATE TABLE. {@code templateFinder} receives the database and the name of the table after LIKE, and an empty text for a
     * database that the statement omits.
     */
    public static TableTraits parseCreation(String sql, BiFunction<String, String, TableTraits> templateFinder) {
        try {
            SqlTokens tokens = StatementEffect.parseTokens(sql);
            tokens.requireKeywords("CREATE", "TABLE");
            while (!tokens.peekKeyword().equals("(") && !tokens.peekKeyword().equals("LIKE")) {
                tokens.readToken();
            }
            SqlTokens elements = tokens.peekKeyword().equals("(") ? tokens.readGroup() : tokens;
            if (elements.acceptKeywords("LIKE")) {
                String name = elements.readName();
                return elements.acceptKeywords(".")
                        ? templateFinder.apply(name, elements.readName())
                        : templateFinder.apply("", name);
            }
            String collationName = parseCollationName(tokens, INHERITED_COLLATION);
            TableTraits traits = new TableTraits(true, collationName, Map.of(), Map.of(), false, false, "");
            for (SqlTokens element : elements.splitAtCommas()) {
                traits = TableAlteration.INDEX_KEYWORDS.contains(element.peekKeyword())
                        ? traits.withIndex(element)
                        : traits.withColumn(new ColumnDeclaration(element));
            }
            return traits;
        } catch (SqlTokens.UnknownSyntaxException _) {
            return UNKNOWN;
        }
    }

    /** Consumes table options, and returns the collation that they select, or {@code previousName}. */
    static String parseCollationName(SqlTokens options, String previousName) {
        String name = previousName;
        for (boolean isExplicit = false; !options.isAtEnd(); ) {
            boolean isCollation = options.acceptKeywords("COLLATE");
            if (isCollation || options.acceptKeywords("CHARSET") || options.acceptKeywords("CHARACTER", "SET")) {
                options.acceptKeywords("=");
                String value = options.readToken().text().toLowerCase(Locale.ROOT);
                name = isCollation ? value : isExplicit ? name : formatDefaultCollation(value);
                isExplicit |= isCollation;
            } else {
                options.readToken();
            }
        }
        return name;
    }

    static String formatDefaultCollation(String characterSetName) {
        String name = ColumnClause.normalizeCharacterSetName(characterSetName);
        return name
                + switch (name) {
                    case "utf8mb4" -> "_0900_ai_ci";
                    case "latin1" -> "_swedish_ci";
                    case "utf8mb3", "ascii" -> "_general_ci";
                    default -> "_default";
                };
    }

    /** Returns whether the definition of an index has an expression among its keys. */
    static boolean isFunctionalIndex(SqlTokens definition) {
        SqlTokens tokens = definition.copyRemainder();
        while (!tokens.isAtEnd() && !tokens.peekKeyword().equals("(")) {
            tokens.readToken();
        }
        return !tokens.isAtEnd()
                && !definition.containsKeyword("CHECK")
                && tokens.readGroup().splitAtCommas().stream()
                        .anyMatch(key -> key.peekKeyword().equals("("));
    }

    /** A snapshot has the text of SHOW CREATE TABLE, in which AUTO_INCREMENT does not imply NOT NULL. */
    public TableTraits withoutImpliedNotNull() {
        return new TableTraits(
                isKnown, collationName, collationNames, expressions, hasFullTextIndex, hasFunctionalIndex, "");
    }

    TableTraits withIndex(SqlTokens definition) {
        return new TableTraits(
                isKnown,
                collationName,
                collationNames,
                expressions,
                hasFullTextIndex || definition.containsKeyword("FULLTEXT"),
                hasFunctionalIndex || isFunctionalIndex(definition),
                notNullColumnName);
    }

    TableTraits withColumn(ColumnDeclaration column) {
        Map<String, String> nextCollationNames = new TreeMap<>(collationNames);
        Map<String, String> nextExpressions = new TreeMap<>(expressions);
        nextCollationNames.compute(
                column.name,
                (_, _) -> column.type != null && column.type.hasCharacterSet()
                        ? column.resolveCollationName(collationName)
                        : null);
        nextExpressions.compute(column.name, (_, _) -> column.expression);
        return new TableTraits(
                isKnown,
                collationName,
                nextCollationNames,
                nextExpressions,
                hasFullTextIndex,
                hasFunctionalIndex,
                column.isAutoIncrement && !column.isNullable ? column.name : notNullColumnName);
    }
}
