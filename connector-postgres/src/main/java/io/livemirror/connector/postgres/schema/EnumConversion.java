package io.livemirror.connector.postgres.schema;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.ViewDefinition;
import io.livemirror.core.schema.RenamedLabel;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.EnumType;
import io.livemirror.definition.relation.LabelResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Carries the labels of constants over to a column's next type, only in the views that read that column.
 *
 * @param from null if the column was text
 * @param to null if the column becomes text
 * @param knownTypes the earlier definitions of {@code to}, of which a view can have constants already
 */
record EnumConversion(
        int sourceId,
        int tableId,
        int columnId,
        @Nullable EnumType from,
        @Nullable EnumType to,
        List<EnumType> knownTypes) {
    void updateViews(CatalogEditor editor) {
        Catalog catalog = editor.getCatalog();
        for (ViewDefinition view : catalog.views().values()) {
            ViewBinding binding = view.binding();
            if (binding != null
                    && !binding.renamedLabels().isEmpty()
                    && readsColumn(
                            catalog, view, (readTableId, readId) -> readTableId == tableId && readId == columnId)) {
                boolean usesType =
                        readsColumn(catalog, view, (readTableId, readId) -> hasKnownType(catalog, readTableId, readId))
                                || knownTypes.stream()
                                        .anyMatch(type -> TypeLineage.mayNameType(binding, view.queryText(), type));
                editor.putView(
                        view.withBinding(binding.withRenamedLabels(convertLabels(binding.renamedLabels(), usesType))));
            }
        }
    }

    private List<RenamedLabel> convertLabels(List<RenamedLabel> history, boolean usesType) {
        EnumType oldType = from != null ? from : findTextType(history);
        EnumType newType = to != null ? to : createTextType(oldType.getLabels());
        List<RenamedLabel> converted = new ArrayList<>(history);
        for (String constant :
                history.stream().map(RenamedLabel::label).distinct().toList()) {
            String label = LabelResolver.findLabel(history, oldType, constant);
            String otherLabel = LabelResolver.findLabel(history, newType, constant);
            if (LabelLineage.canHaveLabel(oldType, label) && !Objects.equals(label, otherLabel)) {
                // The view's text does not tell which of the two types an occurrence of the constant had.
                boolean isAmbiguous = usesType && LabelLineage.canHaveLabel(newType, otherLabel);
                converted.removeIf(entry -> entry.matchesDefinition(newType, constant));
                converted.add(RenamedLabel.of(
                        newType, constant, isAmbiguous || !LabelLineage.canHaveLabel(newType, label) ? null : label));
            }
        }
        return converted;
    }

    private EnumType findTextType(List<RenamedLabel> history) {
        EnumType type = createTextType(to == null ? List.of() : to.getLabels());
        return history.reversed().stream()
                .filter(entry -> entry.typeName().equals(RenamedLabel.formatTypeName(type)))
                .map(entry -> type.withLabels(entry.typeLabels()))
                .findFirst()
                .orElse(type);
    }

    /** Returns the placeholder under which a view records its labels while the column is text. No source's enum has an empty schema name. */
    private EnumType createTextType(List<String> labels) {
        return new EnumType("", tableId + "." + columnId, "text", labels);
    }

    private boolean hasKnownType(Catalog catalog, int readTableId, int readColumnId) {
        return catalog.bindings().getOrigin(readTableId).groups().stream()
                .map(group -> group.binding().findColumn(readColumnId))
                .anyMatch(column -> column != null
                        && column.type().details() instanceof EnumType type
                        && knownTypes.stream().anyMatch(known -> TypeLineage.hasSameName(known, type)));
    }

    /** Tests the table id and the column id of each column that {@code view} or a view inside it uses. */
    private boolean readsColumn(Catalog catalog, ViewDefinition view, BiPredicate<Integer, Integer> condition) {
        ViewBinding binding = view.binding();
        return binding != null
                && binding.references().stream()
                        .filter(reference -> reference.relationIndex() >= 0)
                        .anyMatch(reference -> {
                            int relationId = view.referencedRelationIds().get(reference.relationIndex());
                            ViewDefinition inner = catalog.views().get(relationId);
                            return inner != null
                                    ? readsColumn(catalog, inner, condition)
                                    : reference.columns().stream()
                                            .anyMatch(column -> condition.test(
                                                    relationId,
                                                    column.getTarget(sourceId).id()));
                        });
    }
}
