package io.livemirror.sql.pgcatalog;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.execution.function.PostgresNames;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table or view as the catalog relations describe it. The {@value #OID_COUNT} OIDs from {@code oid} on belong to it.
 *
 * @param keyNumbers the 1-based numbers of the primary key's attributes; empty if there is no key
 * @param viewText null unless the relation is a view
 * @param referencedOids the relations that a view reads
 */
public record RelationMetadata(
        long oid,
        String schemaName,
        String name,
        List<Attribute> attributes,
        List<Integer> keyNumbers,
        @Nullable String viewText,
        List<Long> referencedOids,
        AccessList access,
        Details details) {
    public static final int OID_COUNT = 4;

    /** A column. Its default is the expression {@code defaultSql}, or else the value {@code defaultText} in text format. */
    public record Attribute(
            String name,
            DataType type,
            boolean nullable,
            @Nullable String defaultText,
            @Nullable String defaultSql) {
        public Attribute(String name, DataType type, boolean nullable, @Nullable String defaultText) {
            this(name, type, nullable, defaultText, null);
        }

        /** Returns the default as a SQL expression, or null. */
        @Nullable
        String formatDefault() {
            if (defaultSql != null || defaultText == null) {
                return defaultSql;
            }
            if (type.equals(DataType.BOOLEAN)) {
                return String.valueOf(TextFormat.parseLong(type, defaultText, ZoneOffset.UTC) != 0);
            }
            return type.kind().getCategory() == 'N' && defaultText.matches("\\d+(\\.\\d+)?")
                    ? defaultText
                    : PostgresNames.quoteLiteral(defaultText) + "::" + TypeRows.formatType(type.removeModifiers());
        }
    }

    boolean isBuiltIn() {
        return oid < DatabaseMetadata.DATABASE_OID;
    }

    long getRuleOid() {
        return oid + 3;
    }

    /**
     * What only some relations have.
     *
     * @param comments by attribute number, and that of the relation at 0
     */
    public record Details(
            boolean isWritable,
            boolean isMaterialized,
            Map<Integer, String> comments,
            List<Index> indexes,
            boolean hasRowSecurity,
            boolean forcesRowSecurity,
            List<Policy> policies) {
        public static final Details NONE = new Details(false, false, Map.of(), List.of(), false, false, List.of());
    }

    /** A row policy. PUBLIC has the OID 0. */
    public record Policy(
            long oid,
            String name,
            boolean isPermissive,
            boolean isForAllCommands,
            List<Long> roleOids,
            List<String> roleNames,
            String conditionText) {}

    /** An index other than the primary key. */
    public record Index(String name, boolean isUnique, List<String> columnNames) {}

    boolean isTemporary() {
        return schemaName.equals("pg_temp");
    }

    boolean isView() {
        return viewText != null && !details.isMaterialized;
    }

    boolean hasKey() {
        return !keyNumbers.isEmpty();
    }

    long getIndexOid() {
        return oid + 1;
    }

    long getConstraintOid() {
        return oid + 2;
    }

    /** Returns the name of the primary key's index and constraint. */
    String getKeyName() {
        return name + "_pkey";
    }

    List<Attribute> getKeyAttributes() {
        return keyNumbers.stream().map(number -> attributes.get(number - 1)).toList();
    }

    String formatKeyColumns() {
        return getKeyAttributes().stream()
                .map(attribute -> PostgresNames.quoteIdentifier(attribute.name))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    List<Index> listIndexes() {
        return Stream.concat(
                        Stream.of(new Index(
                                        getKeyName(),
                                        true,
                                        getKeyAttributes().stream()
                                                .map(Attribute::name)
                                                .toList()))
                                .filter(_ -> hasKey()),
                        details.indexes.stream())
                .toList();
    }

    /** Returns the 1-based numbers of the attributes of {@code index}. */
    List<Integer> listAttributeNumbers(Index index) {
        List<String> names = attributes.stream().map(Attribute::name).toList();
        return index.columnNames.stream()
                .map(columnName -> names.indexOf(columnName) + 1)
                .toList();
    }

    List<Attribute> listAttributes(Index index) {
        return listAttributeNumbers(index).stream()
                .map(number -> attributes.get(number - 1))
                .toList();
    }

    String formatIndexDefinition(Index index) {
        return "CREATE %sINDEX %s ON %s.%s USING btree (%s)"
                .formatted(
                        index.isUnique ? "UNIQUE " : "",
                        PostgresNames.quoteIdentifier(index.name),
                        PostgresNames.quoteIdentifier(schemaName),
                        PostgresNames.quoteIdentifier(name),
                        index.columnNames.stream()
                                .map(PostgresNames::quoteIdentifier)
                                .collect(Collectors.joining(", ")));
    }
}
