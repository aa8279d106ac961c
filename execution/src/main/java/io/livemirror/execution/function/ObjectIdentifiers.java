package io.livemirror.execution.function;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ObjectIdentifier;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.core.type.TypeNames;
import io.livemirror.execution.expression.EvaluationContext;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Converts names and OIDs to values of the OID alias types. All but regtype need the session's catalog. */
final class ObjectIdentifiers {
    private static final Pattern TYPE_MODIFIERS = Pattern.compile("\\([\\d\\s,]*\\)");

    private ObjectIdentifiers() {}

    static ObjectIdentifier convertValue(TypeKind kind, Object value, EvaluationContext context) {
        long oid = value instanceof String name ? resolveName(kind, name, context) : (Long) value & 0xFFFF_FFFFL;
        String name;
        if (oid == 0) {
            name = "-";
        } else if (kind == TypeKind.REGTYPE) {
            DataType type = DataType.findByOid((int) oid, -1);
            name = type == null ? null : type.formatName();
        } else {
            name = context.findObjectName(kind, oid);
        }
        return new ObjectIdentifier(oid, name == null ? Long.toString(oid) : name);
    }

    private static long resolveName(TypeKind kind, String name, EvaluationContext context) {
        if (name.matches("-|\\d+")) {
            return name.equals("-") ? 0 : TextFormat.parseLong(DataType.OID, name, ZoneOffset.UTC);
        }
        if (kind != TypeKind.REGTYPE) {
            return context.resolveObjectOid(kind, name);
        }
        String typeName = TYPE_MODIFIERS
                .matcher(name)
                .replaceAll("")
                .strip()
                .toLowerCase(Locale.ROOT)
                .replace("pg_catalog.", "");
        return TypeNames.resolveType(typeName.startsWith("\"char\"") ? typeName : typeName.replace("\"", ""), List.of())
                .getOid();
    }
}
