package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.core.schema.RenamedType;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.EnumType;
import io.livemirror.definition.relation.KnownEnums;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Records a renamed enum in a view whose text can name it. */
final class TypeLineage {
    private TypeLineage() {}

    /** {@code enums} are all sources' definitions, both before and after the reading that changes {@code previous} to {@code current}. */
    static ViewBinding followType(
            ViewBinding binding, String queryText, EnumType previous, EnumType current, Set<EnumType> enums) {
        List<RenamedType> renames = new ArrayList<>(binding.renamedTypes());
        boolean isRenamed = !hasSameName(previous, current);
        // The name of a type that no source has any more has passed to its next type.
        renames.removeIf(rename -> isRenamed
                && previous.hasName(rename.schemaName(), rename.name())
                && enums.stream().noneMatch(each -> hasSameName(each, rename.current())));
        boolean isRecorded = renames.stream().anyMatch(rename -> previous.hasName(rename.schemaName(), rename.name()));
        // On a shard that has not migrated, the name can belong to another type.
        renames.replaceAll(rename -> previous.equals(rename.current())
                        || (hasSameName(previous, rename.current()) && !enums.contains(rename.current()))
                ? new RenamedType(rename.schemaName(), rename.name(), current)
                : rename);
        if (isRenamed && !isRecorded && KnownEnums.mayHaveName(queryText, previous.name())) {
            renames.add(new RenamedType(previous.schemaName(), previous.name(), current));
        }
        return binding.withRenamedTypes(renames);
    }

    /** Once a column of {@code tableId} is converted to {@code type}, that type's name means it in the table's views. */
    static void followConversion(CatalogEditor editor, int tableId, EnumType type) {
        Catalog catalog = editor.getCatalog();
        for (ViewDefinition view : catalog.views().values()) {
            ViewBinding binding = view.binding();
            if (binding != null && !binding.renamedTypes().isEmpty() && readsTable(catalog, view, tableId)) {
                editor.putView(view.withBinding(binding.withRenamedTypes(binding.renamedTypes().stream()
                        .filter(rename -> !type.hasName(rename.schemaName(), rename.name()))
                        .toList())));
            }
        }
    }

    private static boolean readsTable(Catalog catalog, ViewDefinition view, int tableId) {
        return view.referencedRelationIds().stream().anyMatch(id -> {
            ViewDefinition inner = catalog.views().get(id);
            return id == tableId || (inner != null && readsTable(catalog, inner, tableId));
        });
    }

    static boolean hasSameName(EnumType first, EnumType second) {
        return first.hasName(second.schemaName(), second.name());
    }
}
