package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.schema.ViewBinding.Column;
import io.livemirror.core.schema.ViewBinding.Reference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Makes the views of a renamed table read the mirrored table that has taken its name. */
final class ViewRetargeter {
    private final CatalogEditor editor;
    private final Catalog catalog;
    private final TableSchema oldTable;
    private final TableSchema newTable;
    private final int nextColumnId;
    private final MirroredTable successor;

    /** {@code successor} is stored as the table {@code newId}. */
    ViewRetargeter(CatalogEditor editor, int oldId, int newId, MirroredTable successor) {
        this.editor = editor;
        this.successor = successor;
        catalog = editor.getCatalog();
        oldTable = Objects.requireNonNull(catalog.tables().get(oldId)).schema();
        newTable = Objects.requireNonNull(catalog.tables().get(newId)).schema();
        nextColumnId = Objects.requireNonNull(catalog.tables().get(newId)).nextColumnId();
    }

    /** Returns those of {@code viewIds} that now read the new table. */
    Set<Integer> retargetViews(Set<Integer> viewIds) {
        Set<Integer> movedIds = new HashSet<>();
        for (int viewId : viewIds) {
            ViewDefinition view = catalog.views().get(viewId);
            if (view != null
                    && view.binding() != null
                    && view.referencedRelationIds().contains(oldTable.id())
                    && retargetView(view, view.binding())) {
                movedIds.add(viewId);
            }
        }
        return movedIds;
    }

    private boolean retargetView(ViewDefinition view, ViewBinding binding) {
        List<Integer> relationIds = new ArrayList<>(view.referencedRelationIds());
        List<Reference> references = new ArrayList<>();
        for (Reference reference : binding.references()) {
            int index = reference.relationIndex();
            if (index < 0
                    || view.referencedRelationIds().get(index) != oldTable.id()
                    || (hasName(reference, oldTable) && !hasName(reference, newTable))) {
                references.add(reference);
            } else if (binding.references().stream()
                    .allMatch(other -> other.relationIndex() != index || hasName(other, newTable))) {
                relationIds.set(index, newTable.id());
                references.add(retargetReference(reference));
            }
            // Otherwise the text has a third name, which can mean either table. Without its reference, the view fails.
        }
        editor.putView(view.withReferencedRelationIds(relationIds).withBinding(binding.withReferences(references)));
        return !relationIds.equals(view.referencedRelationIds());
    }

    private Reference retargetReference(Reference reference) {
        return new Reference(
                reference.schemaName(),
                reference.name(),
                reference.relationIndex(),
                null,
                reference.columnCount(),
                nextColumnId,
                reference.columns().stream()
                        .map(column -> Column.of(column.index(), findColumnId(column), column.name(), column.type()))
                        .toList());
    }

    private int findColumnId(Column column) {
        String name =
                catalog.bindings().getOrigin(oldTable.id()).sourceColumnNames().get(column.id());
        return name == null || !column.sourceTargets().isEmpty() ? 0 : successor.findVisibleColumnId(name);
    }

    private static boolean hasName(Reference reference, TableSchema table) {
        return reference.name().equals(table.name())
                && (reference.schemaName() == null || reference.schemaName().equals(table.schemaName()));
    }
}
