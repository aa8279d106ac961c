package io.livemirror.core.type;

/** A PostgreSQL type without its modifiers. Stored formats refer to a kind by its OID. */
public enum TypeKind {
    /** 0 or 1. */
    BOOLEAN(16, "boolean", PhysicalType.LONG),
    SMALLINT(21, "smallint", PhysicalType.LONG),
    INTEGER(23, "integer", PhysicalType.LONG),
    BIGINT(20, "bigint", PhysicalType.LONG),
    /** The bits of the value widened to a double. */
    REAL(700, "real", PhysicalType.LONG),
    /** The bits of the double. */
    DOUBLE(701, "double precision", PhysicalType.LONG),
    /** An unscaled long or a byte string; see {@link DataType#getPhysicalType}. */
    NUMERIC(1700, "numeric", PhysicalType.BYTES),
    /** UTF-8. */
    TEXT(25, "text", PhysicalType.BYTES),
    VARCHAR(1043, "character varying", PhysicalType.BYTES),
    /** UTF-8 without trailing spaces; output pads it to the declared length. */
    CHAR(1042, "character", PhysicalType.BYTES),
    /** Days since 1970-01-01. The infinities are the extreme long values. */
    DATE(1082, "date", PhysicalType.LONG),
    /** Microseconds since midnight. */
    TIME(1083, "time without time zone", PhysicalType.LONG),
    /** Microseconds since 1970-01-01. The infinities are the extreme long values. */
    TIMESTAMP(1114, "timestamp without time zone", PhysicalType.LONG),
    /** Microseconds since 1970-01-01 UTC. The infinities are the extreme long values. */
    TIMESTAMPTZ(1184, "timestamp with time zone", PhysicalType.LONG),
    /** PostgreSQL's 16-byte binary format: microseconds, days and months. */
    INTERVAL(1186, "interval", PhysicalType.BYTES),
    /** 16 bytes, big-endian. */
    UUID(2950, "uuid", PhysicalType.BYTES),
    BYTEA(17, "bytea", PhysicalType.BYTES),
    /** The input text. */
    JSON(114, "json", PhysicalType.BYTES),
    /** PostgreSQL's normalized output text. */
    JSONB(3802, "jsonb", PhysicalType.BYTES);

    private final int oid;
    private final String sqlName;
    private final PhysicalType physicalType;

    TypeKind(int oid, String sqlName, PhysicalType physicalType) {
        this.oid = oid;
        this.sqlName = sqlName;
        this.physicalType = physicalType;
    }

    public int getOid() {
        return oid;
    }

    public String getSqlName() {
        return sqlName;
    }

    PhysicalType getPhysicalType() {
        return physicalType;
    }
}
