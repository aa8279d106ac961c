package io.livemirror.definition.relation;

import io.livemirror.catalog.Catalog;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.RenamedLabel;
import io.livemirror.core.schema.RenamedType;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.NamedType;
import io.livemirror.core.type.TypeKind;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a source's type among those of the mirrored columns. */
final class SourceTypeResolver {
    private SourceTypeResolver() {}

    /** A name follows {@code renames} while a column has the renamed type, and then means the type that has the name now. */
    static @Nullable DataType findType(
            Catalog catalog, List<RenamedType> renames, @Nullable String schemaName, String name) {
        List<RenamedType> followed = renames.stream()
                .filter(rename -> rename.name().equals(name)
                        && (schemaName == null || rename.schemaName().equals(schemaName)))
                .toList();
        Set<String> currentNames = followed.stream()
                .map(rename -> findMirroredName(catalog, rename.current()))
                .collect(Collectors.toSet());
        Predicate<DataType> hasName = type -> type.details() instanceof NamedType named
                ? named.hasName(schemaName, name)
                : type.kind() == TypeKind.MONEY && name.equals("money");
        Predicate<DataType> isSuccessor = type -> type.details() instanceof NamedType named
                && followed.stream().anyMatch(rename -> named.hasName(rename.schemaName(), name));
        Predicate<DataType> isFollowed = type -> type.details() instanceof EnumType enumType
                && currentNames.contains(RenamedLabel.formatTypeName(enumType));
        List<DataType> matches = listTypes(catalog, isFollowed.or(hasName.and(isSuccessor.negate())));
        if (matches.isEmpty() && !followed.isEmpty()) {
            matches = listTypes(catalog, hasName);
        }
        if (matches.size() > 1) {
            throw LivemirrorException.createUnsupported(
                    "naming type \"" + name + "\", which has different definitions in the mirrored tables,");
        }
        return matches.isEmpty() ? null : matches.getFirst();
    }

    /** The mirrored columns can keep the former name until all shards have migrated. */
    private static String findMirroredName(Catalog catalog, EnumType type) {
        return LabelResolver.listSourceEnums(catalog).stream()
                .filter(each -> each.type().equals(type))
                .map(LabelResolver.SourceEnum::mirroredName)
                .findFirst()
                .orElse(RenamedLabel.formatTypeName(type));
    }

    private static List<DataType> listTypes(Catalog catalog, Predicate<DataType> filter) {
        return catalog.tables().values().stream()
                .flatMap(table -> table.schema().columns().stream())
                .map(column ->
                        column.type().kind() == TypeKind.ARRAY ? column.type().getElementType() : column.type())
                .filter(filter)
                .distinct()
                .toList();
    }
}
