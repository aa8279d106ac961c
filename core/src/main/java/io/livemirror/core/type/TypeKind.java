package io.livemirror.core.type;

/** A PostgreSQL type without its modifiers. Stored formats refer to a kind by its OID. */
public enum TypeKind {
    /** 0 or 1. */
    BOOLEAN(16, 1000, "bool", "boolean", PhysicalType.LONG),
    SMALLINT(21, 1005, "int2", "smallint", PhysicalType.LONG),
    INTEGER(23, 1007, "int4", "integer", PhysicalType.LONG),
    BIGINT(20, 1016, "int8", "bigint", PhysicalType.LONG),
    /** The bits of the value widened to a double. */
    REAL(700, 1021, "float4", "real", PhysicalType.LONG),
    /** The bits of the double. */
    DOUBLE(701, 1022, "float8", "double precision", PhysicalType.LONG),
    /** An unscaled long or a byte string; see {@link DataType#getPhysicalType}. */
    NUMERIC(1700, 1231, "numeric", "numeric", PhysicalType.BYTES),
    /** UTF-8. */
    TEXT(25, 1009, "text", "text", PhysicalType.BYTES),
    VARCHAR(1043, 1015, "varchar", "character varying", PhysicalType.BYTES),
    /** UTF-8 without trailing spaces; output pads it to the declared length. Without a length, they are kept. */
    CHAR(1042, 1014, "bpchar", "character", PhysicalType.BYTES),
    /** Days since 1970-01-01. The infinities are the extreme long values. */
    DATE(1082, 1182, "date", "date", PhysicalType.LONG),
    /** Microseconds since midnight. */
    TIME(1083, 1183, "time", "time without time zone", PhysicalType.LONG),
    /** Microseconds since 1970-01-01. The infinities are the extreme long values. */
    TIMESTAMP(1114, 1115, "timestamp", "timestamp without time zone", PhysicalType.LONG),
    /** Microseconds since 1970-01-01 UTC. The infinities are the extreme long values. */
    TIMESTAMPTZ(1184, 1185, "timestamptz", "timestamp with time zone", PhysicalType.LONG),
    /** PostgreSQL's 16-byte binary format: microseconds, days and months. */
    INTERVAL(1186, 1187, "interval", "interval", PhysicalType.BYTES),
    /** 16 bytes, big-endian. */
    UUID(2950, 2951, "uuid", "uuid", PhysicalType.BYTES),
    BYTEA(17, 1001, "bytea", "bytea", PhysicalType.BYTES),
    /** The input text. */
    JSON(114, 199, "json", "json", PhysicalType.BYTES),
    /** PostgreSQL's normalized output text. */
    JSONB(3802, 3807, "jsonb", "jsonb", PhysicalType.BYTES),
    /** UTF-8 that is compared in lower case. In PostgreSQL it is an extension's type, whose OID varies. */
    CITEXT(16_001, 16_002, "citext", "citext", PhysicalType.BYTES),
    /** See {@link Money}. */
    MONEY(790, 791, "money", "money", PhysicalType.BYTES),
    /** PostgreSQL's output text, as for cidr. */
    INET(869, 1041, "inet", "inet", PhysicalType.BYTES),
    CIDR(650, 651, "cidr", "cidr", PhysicalType.BYTES),
    /** The label; see {@link EnumType}. */
    ENUM(3500, 0, "anyenum", "anyenum", PhysicalType.BYTES),
    /** The source's output text; see {@link OpaqueType}. */
    OPAQUE(2276, 0, "any", "\"any\"", PhysicalType.BYTES),
    /** The UTF-8 text of a literal or parameter whose type the context decides. */
    UNKNOWN(705, 0, "unknown", "unknown", PhysicalType.BYTES),
    /** The input text of a JSON path, which is parsed when it is applied. */
    JSONPATH(4072, 4073, "jsonpath", "jsonpath", PhysicalType.BYTES),
    /** An unsigned 32-bit integer. */
    OID(26, 1028, "oid", "oid", PhysicalType.LONG),
    /** At most 63 bytes of UTF-8. */
    NAME(19, 1003, "name", "name", PhysicalType.BYTES),
    /** At most one byte. */
    INTERNAL_CHAR(18, 1002, "char", "\"char\"", PhysicalType.BYTES),
    /** A 4-byte big-endian OID followed by the object's name, as for the other OID alias types. */
    REGCLASS(2205, 2210, "regclass", "regclass", PhysicalType.BYTES),
    REGTYPE(2206, 2211, "regtype", "regtype", PhysicalType.BYTES),
    REGPROC(24, 1008, "regproc", "regproc", PhysicalType.BYTES),
    REGNAMESPACE(4089, 4090, "regnamespace", "regnamespace", PhysicalType.BYTES),
    REGROLE(4096, 4097, "regrole", "regrole", PhysicalType.BYTES),
    /** In a table, the output text in UTC. When computed, each element's 4-byte length (-1 for null) and bytes. */
    ARRAY(2277, 0, "anyarray", "anyarray", PhysicalType.BYTES);

    private final int oid;
    private final int arrayOid;
    private final String catalogName;
    private final String sqlName;
    private final PhysicalType physicalType;

    TypeKind(int oid, int arrayOid, String catalogName, String sqlName, PhysicalType physicalType) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.catalogName = catalogName;
        this.sqlName = sqlName;
        this.physicalType = physicalType;
    }

    public int getOid() {
        return oid;
    }

    /** Returns the OID of the array of this kind, or 0 if there is none. */
    public int getArrayOid() {
        return arrayOid;
    }

    /** Returns {@code pg_type.typname}, which is also the column name of a cast. */
    public String getCatalogName() {
        return catalogName;
    }

    public String getSqlName() {
        return sqlName;
    }

    /** Returns {@code pg_type.typlen}. */
    public int getLength() {
        return switch (this) {
            case BOOLEAN, INTERNAL_CHAR -> 1;
            case SMALLINT -> 2;
            case INTEGER, REAL, DATE, ENUM, OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE, REGROLE -> 4;
            case BIGINT, DOUBLE, MONEY, TIME, TIMESTAMP, TIMESTAMPTZ -> 8;
            case INTERVAL, UUID -> 16;
            case NAME -> 64;
            case UNKNOWN -> -2;
            default -> -1;
        };
    }

    /** Returns {@code pg_type.typcategory}. */
    public char getCategory() {
        return switch (this) {
            case BOOLEAN -> 'B';
            case TEXT, VARCHAR, CHAR, NAME, CITEXT -> 'S';
            case INET, CIDR -> 'I';
            case ENUM -> 'E';
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> 'D';
            case INTERVAL -> 'T';
            case UUID, BYTEA, JSON, JSONB, JSONPATH, OPAQUE -> 'U';
            case UNKNOWN -> 'X';
            case INTERNAL_CHAR -> 'Z';
            case ARRAY -> 'A';
            default -> 'N';
        };
    }

    /** Returns whether this kind stands for many types, each with its own name and OID. */
    public boolean isGeneric() {
        return this == ARRAY || this == ENUM || this == OPAQUE;
    }

    /** Returns whether a table column, or its elements, may have this kind. */
    public boolean isColumnKind() {
        return compareTo(OPAQUE) <= 0;
    }

    public boolean isInteger() {
        return this == SMALLINT || this == INTEGER || this == BIGINT;
    }

    public boolean isFloatingPoint() {
        return this == REAL || this == DOUBLE;
    }

    public boolean isString() {
        return getCategory() == 'S';
    }

    public boolean isOidAlias() {
        return compareTo(REGCLASS) >= 0 && compareTo(REGROLE) <= 0;
    }

    PhysicalType getPhysicalType() {
        return physicalType;
    }
}
