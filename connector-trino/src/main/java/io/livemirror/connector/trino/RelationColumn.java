package io.livemirror.connector.trino;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.Type;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A column of a relation.
 *
 * @param expression the SQL that reads it, with a cast if Trino has no such type
 * @param typeOid with {@code typeModifier}, the type of {@code expression}
 */
public record RelationColumn(String name, String expression, int typeOid, int typeModifier, boolean isHidden)
        implements ColumnHandle {
    static final RelationColumn SOURCE = new RelationColumn("_source", "_source", DataType.TEXT.getOid(), -1, true);
    static final RelationColumn SNAPSHOT_TIMESTAMP =
            new RelationColumn("_snapshot_timestamp", "snapshot_timestamp()", DataType.TIMESTAMPTZ.getOid(), -1, true);

    static RelationColumn create(String name, int typeOid, int typeModifier) {
        DataType type = DataType.findByOid(typeOid, typeModifier);
        String trinoName = name.toLowerCase(Locale.ENGLISH);
        return type == null || TypeMapping.findTrinoType(type) == null
                ? new RelationColumn(
                        trinoName,
                        formatOutputText(SqlText.quoteIdentifier(name), type),
                        DataType.TEXT.getOid(),
                        -1,
                        false)
                : new RelationColumn(trinoName, SqlText.quoteIdentifier(name), typeOid, typeModifier, false);
    }

    /** A cast to text adds the netmask of an inet, and removes the trailing spaces of a char. */
    private static String formatOutputText(String column, @Nullable DataType type) {
        if (type != null && type.kind() == TypeKind.CHAR) {
            return "(CASE WHEN %1$s IS NOT NULL THEN concat(%1$s) END)".formatted(column);
        }
        return (DataType.INET.equals(type) ? "abbrev(%s)" : "%s::text").formatted(column);
    }

    Type toTrinoType() {
        return Objects.requireNonNull(
                TypeMapping.findTrinoType(Objects.requireNonNull(DataType.findByOid(typeOid, typeModifier))));
    }

    ColumnMetadata toMetadata() {
        return ColumnMetadata.builder()
                .setName(name)
                .setType(toTrinoType())
                .setHidden(isHidden)
                .build();
    }

    @Override
    public String toString() {
        return name;
    }
}
