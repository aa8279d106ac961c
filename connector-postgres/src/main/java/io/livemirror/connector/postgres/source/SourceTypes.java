package io.livemirror.connector.postgres.source;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.MoneyFormat;
import io.livemirror.core.type.OpaqueType;
import io.livemirror.core.type.TypeKind;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps the types of a source's columns to the types that mirror them. An instance serves one reading of the catalog. */
public final class SourceTypes {
    /** Reads the types of users' columns, and those that they are domains or arrays of. */
    private static final String TYPES_QUERY = """
            WITH RECURSIVE used(oid) AS (
                SELECT atttypid FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0
                UNION
                SELECT unnest(ARRAY[typbasetype, typelem]) FROM used JOIN pg_type USING (oid))
            SELECT t.oid::int4, nspname, typname, typtype, typbasetype::int4, typtypmod,
                   CASE WHEN typoutput = 'array_out'::regproc THEN typelem::int4 END AS element_oid,
                   CASE WHEN nspname = 'public' THEN substr(format_type(t.oid, NULL), length('public.') + 1)
                        ELSE format_type(t.oid, NULL) END AS sql_name,
                   ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder) AS labels
            FROM used JOIN pg_type t USING (oid) JOIN pg_namespace n ON n.oid = typnamespace""";

    private final SourceConnection connection;
    private final Map<Integer, TypeRow> typesByOid = new HashMap<>();
    private final SourceCollations collations;
    private @Nullable DataType moneyType;

    private record TypeRow(
            int oid,
            OpaqueType names,
            int baseOid,
            int baseModifier,
            int elementOid,
            @Nullable List<String> labels) {}

    public SourceTypes(SourceConnection connection, boolean hasLevel5) {
        collations = new SourceCollations(connection, hasLevel5);
        this.connection = connection;
    }

    /** Returns the type of each column of the database's tables, by the names of its schema, its table and itself. */
    public static Map<List<String>, DataType> readColumnTypes(SourceConnection connection) throws SQLException {
        // These columns were mirrored by an earlier release, so they keep its order.
        SourceTypes types = new SourceTypes(connection, false);
        String query = """
                SELECT nspname, relname, attname, atttypid::int4, atttypmod, attcollation::int4
                FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_namespace n ON n.oid = relnamespace
                WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped""";
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        try {
            return connection
                    .queryRows(
                            query,
                            row -> Map.entry(
                                    List.of(row.getString(1), row.getString(2), row.getString(3)),
                                    types.mapType(row.getInt(4), row.getInt(5), row.getInt(6))))
                    .stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        } finally {
            connection.execute("ROLLBACK");
        }
    }

    /** Takes a column's {@code atttypid} or its base type, the modifier of that type, and {@code attcollation}. */
    public DataType mapType(int oid, int modifier, int collationOid) throws SQLException {
        DataType type = mapType(oid, modifier);
        if (type.kind() == TypeKind.OID) {
            return DataType.BIGINT;
        }
        return collationOid == 0 || !type.getScalarKind().isString()
                ? type
                : collations.applyCollation(type, collationOid);
    }

    private DataType mapType(int oid, int modifier) throws SQLException {
        DataType builtIn = DataType.findByOid(oid, modifier);
        if (builtIn != null && (builtIn.getScalarKind().isColumnKind() || builtIn.kind() == TypeKind.OID)) {
            return builtIn.getScalarKind() == TypeKind.MONEY
                    ? builtIn.withDetails(readMoneyType().details())
                    : builtIn;
        }
        TypeRow row = readType(oid);
        OpaqueType names = row.names;
        if (row.baseOid != 0) {
            return mapType(row.baseOid, row.baseModifier);
        } else if (row.elementOid != 0) {
            DataType element = mapType(row.elementOid, modifier);
            return element.kind().isColumnKind() && element.kind() != TypeKind.OPAQUE
                    ? DataType.ofArray(element)
                    : names.toType();
        } else if (row.labels != null) {
            return DataType.of(TypeKind.ENUM)
                    .withDetails(new EnumType(names.schemaName(), names.name(), names.sqlName(), row.labels));
        }
        return names.name().equals("citext") && !names.composite() ? DataType.of(TypeKind.CITEXT) : names.toType();
    }

    private TypeRow readType(int oid) throws SQLException {
        if (!typesByOid.containsKey(oid)) {
            connection.queryRows(TYPES_QUERY, SourceTypes::readTypeRow).forEach(row -> typesByOid.put(row.oid, row));
        }
        return Objects.requireNonNull(typesByOid.get(oid), () -> "the source has no type with OID " + oid);
    }

    private static TypeRow readTypeRow(ResultSet row) throws SQLException {
        String typeClass = row.getString("typtype");
        return new TypeRow(
                row.getInt("oid"),
                new OpaqueType(
                        row.getString("nspname"),
                        row.getString("typname"),
                        row.getString("sql_name"),
                        typeClass.equals("c")),
                row.getInt("typbasetype"),
                row.getInt("typtypmod"),
                row.getInt("element_oid"),
                typeClass.equals("e")
                        ? List.of((String[]) row.getArray("labels").getArray())
                        : null);
    }

    /** The connection reads amounts in the C locale, and the source's own setting says what they mean. */
    private DataType readMoneyType() throws SQLException {
        if (moneyType == null) {
            connection.execute("RESET lc_monetary");
            List<String> samples = connection.queryRows(
                    "SELECT (sign * ?::int4)::money::text FROM unnest(ARRAY[1, -1]) sign",
                    row -> row.getString(1),
                    MoneyFormat.SAMPLE_AMOUNT);
            connection.execute("SET lc_monetary = 'C'");
            moneyType = MoneyFormat.fromSamples(samples.getFirst(), samples.getLast())
                    .toType();
        }
        return moneyType;
    }
}
