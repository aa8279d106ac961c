package io.livemirror.connector.mysql.schema;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition as another reader of the binary log reports it.
 *
 * @param defaultCharsetName the character set of a column that declares none, or null if it is unknown
 * @param traits what the text of its DDL adds to the report
 */
public record DeclaredTable(
        List<Column> columns,
        List<String> keyNames,
        @Nullable String defaultCharsetName,
        TableTraits traits) {
    /** {@code type} is in the syntax of DDL. */
    public record Column(
            String name, String type, @Nullable String charsetName, boolean isNullable, boolean isAutoIncrement) {
        /** {@link ReportedAlteration} follows the generated columns. */
        private MysqlColumn toMysqlColumn(int number, TableTraits traits) {
            MysqlType parsedType = parseType();
            return new MysqlColumn(
                    number,
                    name,
                    parsedType,
                    isNullable && !name.toLowerCase(Locale.ROOT).equals(traits.notNullColumnName()),
                    isAutoIncrement,
                    false,
                    false,
                    false,
                    null,
                    parsedType.hasCharacterSet() ? normalizeCharsetName(charsetName) : null);
        }

        /** No conversion keeps the values of a FLOAT, so that stands for an unknown type. */
        private MysqlType parseType() {
            try {
                return MysqlType.parse(SqlTokens.parse(type, SqlMode.EMPTY));
            } catch (SqlTokens.UnknownSyntaxException _) {
                return MysqlType.of(MysqlType.Kind.FLOAT, 0, 0);
            }
        }
    }

    public DeclaredTable withTraits(TableTraits next) {
        return new DeclaredTable(columns, keyNames, defaultCharsetName, next);
    }

    MysqlTable toMysqlTable(int id, String name) {
        List<MysqlColumn> numberedColumns = IntStream.range(0, columns.size())
                .mapToObj(index -> columns.get(index).toMysqlColumn(index + 1, traits))
                .toList();
        return new MysqlTable(
                id,
                name,
                numberedColumns,
                keyNames,
                null,
                columns.size(),
                0,
                normalizeCharsetName(defaultCharsetName),
                List.of());
    }

    private static @Nullable String normalizeCharsetName(@Nullable String name) {
        return name == null ? null : ColumnClause.normalizeCharacterSetName(name);
    }
}
