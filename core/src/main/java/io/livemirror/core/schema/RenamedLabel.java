package io.livemirror.core.schema;

import io.livemirror.core.type.EnumType;
import org.jspecify.annotations.Nullable;

/**
 * An enum value that one source has renamed since a view was created.
 *
 * @param oid of the value on that source
 * @param typeName the enum's qualified name
 * @param label when the view was created
 * @param currentLabel is null once resolved, if the sources disagree on it
 * @param nextSourceId the lowest id of a source that was created after the rename
 */
public record RenamedLabel(
        int sourceId,
        String oid,
        String typeName,
        String label,
        @Nullable String currentLabel,
        int nextSourceId) {
    public static String formatTypeName(EnumType type) {
        return type.schemaName() + "." + type.name();
    }

    public RenamedLabel withNames(String newTypeName, @Nullable String newLabel) {
        return new RenamedLabel(sourceId, oid, newTypeName, label, newLabel, nextSourceId);
    }

    public boolean matchesConstant(String constantTypeName, String constant) {
        return typeName.equals(constantTypeName) && label.equals(constant);
    }
}
