package io.livemirror.core.type;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A type with its modifiers.
 *
 * @param precision the digits of a numeric, the length of a character type, the fractional digits of a time type, or
 *     {@link #UNSPECIFIED}
 * @param scale the fractional digits of a numeric that has a precision, otherwise 0
 * @param elementKind the kind of an array's elements, to which the modifiers apply; otherwise null
 * @param details the definition of an enum or opaque type, a money format or a collation; of an array, its elements'
 */
public record DataType(
        TypeKind kind,
        int precision,
        int scale,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TypeKind elementKind,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TypeDetails details) {
    public static final int UNSPECIFIED = -1;
    /** The largest numeric precision whose unscaled values fit a long. */
    public static final int MAX_LONG_PRECISION = 18;

    public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
    public static final DataType SMALLINT = of(TypeKind.SMALLINT);
    public static final DataType INTEGER = of(TypeKind.INTEGER);
    public static final DataType BIGINT = of(TypeKind.BIGINT);
    public static final DataType REAL = of(TypeKind.REAL);
    public static final DataType DOUBLE = of(TypeKind.DOUBLE);
    public static final DataType NUMERIC = of(TypeKind.NUMERIC);
    public static final DataType TEXT = of(TypeKind.TEXT);
    public static final DataType DATE = of(TypeKind.DATE);
    public static final DataType TIME = of(TypeKind.TIME);
    public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
    public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
    public static final DataType INTERVAL = of(TypeKind.INTERVAL);
    public static final DataType UUID = of(TypeKind.UUID);
    public static final DataType BYTEA = of(TypeKind.BYTEA);
    public static final DataType JSON = of(TypeKind.JSON);
    public static final DataType JSONB = of(TypeKind.JSONB);
    public static final DataType MONEY = of(TypeKind.MONEY);
    public static final DataType INET = of(TypeKind.INET);
    public static final DataType VARCHAR = of(TypeKind.VARCHAR);
    public static final DataType UNKNOWN = of(TypeKind.UNKNOWN);
    public static final DataType OID = of(TypeKind.OID);
    public static final DataType NAME = of(TypeKind.NAME);
    public static final DataType INTERNAL_CHAR = of(TypeKind.INTERNAL_CHAR);
    public static final DataType REGCLASS = of(TypeKind.REGCLASS);

    /** The size of the length header that PostgreSQL adds to the modifiers of variable-length types. */
    private static final int MODIFIER_OFFSET = 4;

    private static final int INTERVAL_ALL_FIELDS = 0x7FFF << 16;

    public DataType(TypeKind kind, int precision, int scale) {
        this(kind, precision, scale, null, null);
    }

    public static DataType ofArray(DataType elementType) {
        if (elementType.kind == TypeKind.ARRAY) {
            throw LivemirrorException.createUnsupported("a multidimensional array");
        }
        elementType.refuseIfOpaque("an array");
        return new DataType(
                TypeKind.ARRAY, elementType.precision, elementType.scale, elementType.kind, elementType.details);
    }

    /** Returns the type with PostgreSQL's {@code oid} and {@code typeModifier} (-1 for none), or null. */
    public static @Nullable DataType findByOid(int oid, int typeModifier) {
        for (TypeKind kind : TypeKind.values()) {
            if (!kind.isGeneric() && kind.getOid() == oid) {
                return decodeModifier(kind, typeModifier);
            }
            if (oid != 0 && kind.getArrayOid() == oid) {
                return ofArray(decodeModifier(kind, typeModifier));
            }
        }
        return null;
    }

    private static DataType decodeModifier(TypeKind kind, int typeModifier) {
        if (typeModifier < 0) {
            return of(kind);
        }
        int payload = typeModifier - MODIFIER_OFFSET;
        return switch (kind) {
            case NUMERIC -> ofNumeric(payload >>> 16, ((payload & 0x7FF) ^ 1024) - 1024);
            case VARCHAR, CHAR -> new DataType(kind, payload, 0);
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> new DataType(kind, (short) typeModifier, 0);
            default -> of(kind);
        };
    }

    public static DataType of(TypeKind kind) {
        return new DataType(kind, UNSPECIFIED, 0);
    }

    public static DataType ofNumeric(int precision, int scale) {
        return new DataType(TypeKind.NUMERIC, precision, scale);
    }

    /** Returns how a table column of this type is sent and stored. */
    @JsonIgnore
    public PhysicalType getPhysicalType() {
        boolean isShortNumeric = kind == TypeKind.NUMERIC
                && precision != UNSPECIFIED
                && precision <= MAX_LONG_PRECISION
                && scale >= 0
                && scale <= MAX_LONG_PRECISION;
        return isShortNumeric ? PhysicalType.LONG : kind.getPhysicalType();
    }

    /** Returns the type of this array's elements. */
    @JsonIgnore
    public DataType getElementType() {
        return new DataType(
                Objects.requireNonNull(elementKind, "elementKind"),
                precision,
                scale,
                null,
                details instanceof SmallintVector ? null : details);
    }

    /** Returns the kind of an array's elements, or of any other type itself. */
    @JsonIgnore
    public TypeKind getScalarKind() {
        return elementKind == null ? kind : elementKind;
    }

    /**
     * Returns the type as which change batches, data files and the primary index hold a column of this type. Those for
     * which it is text keep the source's output, so neither a new enum label nor a change among them rewrites a row.
     */
    @JsonIgnore
    public DataType getStoredType() {
        return switch (kind) {
            case CITEXT, MONEY, INET, CIDR, ENUM, OPAQUE, ARRAY -> TEXT;
            default -> removeCollation();
        };
    }

    public DataType withDetails(@Nullable TypeDetails newDetails) {
        return Objects.equals(details, newDetails)
                ? this
                : new DataType(kind, precision, scale, elementKind, newDetails);
    }

    public @Nullable Collation findCollation() {
        return details instanceof Collation collation ? collation : null;
    }

    /** Returns this type unchanged unless it is a string type, an array of one, or unknown. */
    public DataType withCollation(@Nullable Collation collation) {
        return getScalarKind().isString() || kind == TypeKind.UNKNOWN ? withDetails(collation) : this;
    }

    public DataType removeCollation() {
        return details instanceof Collation ? withDetails(null) : this;
    }

    /** Fails with 0A000 if this type is opaque. {@code operation} names what needs more than the text of its values. */
    public void refuseIfOpaque(String operation) {
        if (kind == TypeKind.OPAQUE) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "%s is not supported for type %s, which can only be selected, tested for NULL and cast to text%s"
                            .formatted(
                                    operation,
                                    formatName(),
                                    OpaqueType.isUnknown(this)
                                            ? "; if the column is text on its source, run ALTER TABLE ... ALTER COLUMN ... TYPE text, and otherwise create a source that publishes its table, which can be empty"
                                            : ""));
        }
    }

    @JsonIgnore
    public int getOid() {
        if (details instanceof NamedType named) {
            return named.computeOid() + (elementKind == null ? 0 : 1);
        }
        return elementKind == null ? kind.getOid() : elementKind.getArrayOid();
    }

    /** Returns PostgreSQL's {@code atttypmod}. */
    @JsonIgnore
    public int getTypeModifier() {
        if (precision == UNSPECIFIED) {
            return -1;
        }
        return switch (getScalarKind()) {
            case NUMERIC -> (precision << 16 | (scale & 0x7FF)) + MODIFIER_OFFSET;
            case VARCHAR, CHAR -> precision + MODIFIER_OFFSET;
            case INTERVAL -> INTERVAL_ALL_FIELDS | precision;
            default -> precision;
        };
    }

    public DataType removeModifiers() {
        return precision == UNSPECIFIED ? this : new DataType(kind, UNSPECIFIED, 0, elementKind, details);
    }

    /** Returns the name that PostgreSQL's {@code format_type} gives. */
    public String formatName() {
        if (elementKind != null) {
            return getElementType().formatName() + "[]";
        }
        if (precision == UNSPECIFIED) {
            return details instanceof NamedType named ? named.sqlName() : kind.getSqlName();
        }
        return switch (kind) {
            case NUMERIC -> "numeric(" + precision + "," + scale + ")";
            case TIME, TIMESTAMP, TIMESTAMPTZ -> kind.getSqlName().replaceFirst(" ", "(" + precision + ") ");
            default -> kind.getSqlName() + "(" + precision + ")";
        };
    }

    /** Returns whether release 0.6.0 could not read this type, or would sort it otherwise. */
    public boolean needsLevel5() {
        return details instanceof Collation collation && collation.needsLevel5();
    }
}
