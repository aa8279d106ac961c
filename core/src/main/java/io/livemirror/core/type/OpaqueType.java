package io.livemirror.core.type;

import java.time.ZoneId;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A source type whose values are known only as their text.
 *
 * @param composite whether a value is a row, for which IS NULL tests each field
 */
public record OpaqueType(String schemaName, String name, String sqlName, boolean composite) implements NamedType {
    private static final String UNKNOWN_PREFIX = "unknown ";
    private static final Set<String> TIMESTAMPTZ_RANGE_NAMES =
            Set.of("tstzrange", "tstzmultirange", "_tstzrange", "_tstzmultirange");
    private static final Pattern UTC_TIMESTAMP = Pattern.compile("\\d{4,}-\\d\\d-\\d\\d [\\d:.]+\\+00( BC)?");

    /** Returns whether {@code type} is opaque and PostgreSQL's text of it is known to depend on the time zone. */
    public static boolean usesTimeZone(DataType type) {
        return type.details() instanceof OpaqueType opaque && TIMESTAMPTZ_RANGE_NAMES.contains(opaque.name);
    }

    static String formatValue(DataType type, String storedText, ZoneId zone) {
        return !usesTimeZone(type)
                ? storedText
                : UTC_TIMESTAMP
                        .matcher(storedText)
                        .replaceAll(bound -> DateTimeText.format(
                                TypeKind.TIMESTAMPTZ,
                                DateTimeParser.parse(TypeKind.TIMESTAMPTZ, bound.group(), zone),
                                zone));
    }

    /** Returns an opaque type that is not one of the source's own, with {@code description} as its name. */
    public static DataType createUnnamed(String description) {
        return new OpaqueType("pg_catalog", description, description, false).toType();
    }

    /** Returns the type of a column that a release before 0.3.0 mirrored as text, which may be its own type. */
    public static DataType createUnknown(String cause) {
        return createUnnamed(UNKNOWN_PREFIX + cause);
    }

    public static boolean isUnknown(DataType type) {
        return type.details() instanceof OpaqueType opaque
                && opaque.schemaName.equals("pg_catalog")
                && opaque.name.startsWith(UNKNOWN_PREFIX);
    }

    public DataType toType() {
        return DataType.of(TypeKind.OPAQUE).withDetails(this);
    }
}
