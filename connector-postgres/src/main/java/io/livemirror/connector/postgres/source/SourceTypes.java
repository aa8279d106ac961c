package io.livemirror.connector.postgres.source;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import java.sql.SQLException;
import java.util.Objects;

/** Maps the types of a source's columns to the types that mirror them. An instance serves one reading of the catalog. */
public final class SourceTypes {
    public SourceTypes(SourceConnection connection) {}

    /** Takes a column's {@code atttypid} or its base type, the modifier of that type, and {@code attcollation}. */
    public DataType mapType(int oid, int modifier, int collationOid) throws SQLException {
        DataType type = Objects.requireNonNullElse(DataType.findByOid(oid, modifier), DataType.TEXT);
        return type.kind().isColumnKind() ? type : type.kind() == TypeKind.OID ? DataType.BIGINT : DataType.TEXT;
    }
}
