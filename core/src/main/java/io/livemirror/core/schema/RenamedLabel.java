package io.livemirror.core.schema;

import io.livemirror.core.type.EnumType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The label that a view's enum constant has in one definition of the enum, on any source. An enum's values keep their order, so
 * a rename always gives another definition.
 *
 * @param typeName the enum's qualified name
 * @param typeLabels the definition's labels, in sort order
 * @param label when the view was created
 * @param currentLabel is null if the sources disagree on it
 */
public record RenamedLabel(
        String typeName,
        List<String> typeLabels,
        String label,
        @Nullable String currentLabel) {
    public static RenamedLabel of(EnumType type, String label, @Nullable String currentLabel) {
        return new RenamedLabel(formatTypeName(type), type.getLabels(), label, currentLabel);
    }

    public static String formatTypeName(EnumType type) {
        return type.schemaName() + "." + type.name();
    }

    public boolean matchesConstant(String constantTypeName, String constant) {
        return typeName.equals(constantTypeName) && label.equals(constant);
    }

    public boolean matchesDefinition(EnumType type, String constant) {
        return matchesConstant(formatTypeName(type), constant) && typeLabels.equals(type.getLabels());
    }
}
