package io.livemirror.execution.function;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.ObjectIdentifier;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.EvaluationContext;
import java.time.ZoneOffset;

/** Converts names and OIDs to values of the OID alias types. They need the session's catalog. */
final class ObjectIdentifiers {

    private ObjectIdentifiers() {}

    static ObjectIdentifier convertValue(TypeKind kind, Object value, EvaluationContext context) {
        long oid = value instanceof String name ? resolveName(kind, name, context) : (Long) value & 0xFFFF_FFFFL;
        String name;
        if (oid == 0) {
            name = "-";
        } else {
            name = context.findObjectName(kind, oid);
        }
        return new ObjectIdentifier(oid, name == null ? Long.toString(oid) : name);
    }

    private static long resolveName(TypeKind kind, String name, EvaluationContext context) {
        if (name.matches("-|\\d+")) {
            return name.equals("-") ? 0 : TextFormat.parseLong(DataType.OID, name, ZoneOffset.UTC);
        }
        return context.resolveObjectOid(kind, name);
    }
}
