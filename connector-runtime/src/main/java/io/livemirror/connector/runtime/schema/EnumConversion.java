package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.core.schema.RenamedLabel;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.EnumType;
import io.livemirror.definition.relation.KnownEnums;
import io.livemirror.definition.relation.LabelResolver;
import io.livemirror.definition.relation.LabelResolver.SourceEnum;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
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
            if (binding != null && !binding.renamedLabels().isEmpty() && readsColumn(catalog, view, columnId)) {
                boolean usesType =
                        readsColumn(catalog, view, (readTableId, readId) -> hasKnownType(catalog, readTableId, readId))
                                || knownTypes.stream()
                                        .anyMatch(type -> KnownEnums.mayNameType(binding, view.queryText(), type));
                editor.putView(
                        view.withBinding(binding.withRenamedLabels(convertLabels(binding.renamedLabels(), usesType))));
            }
        }
    }

    /**
     * Records {@code to} in the column's views if each constant has its previous label there, and otherwise makes them fail.
     *
     * @param before the catalog before any view followed this conversion
     * @param hasUnchangedLabels tests that no value of {@code from} was renamed between the previous reading and the conversion
     * @param successorId the mirrored column that already had the backfilled values, or 0
     */
    void updateKnownEnums(Catalog before, CatalogEditor editor, BooleanSupplier hasUnchangedLabels, int successorId) {
        EnumType oldType = from != null ? from : createTextType(List.of());
        EnumType newType = to != null ? to : createTextType(List.of());
        // A view that reads the successor too has recorded its enum as that column's.
        List<ViewDefinition> views = before.views().values().stream()
                .filter(view -> readsColumn(before, view, columnId)
                        && (successorId == 0 || !readsColumn(before, view, successorId)))
                .toList();
        boolean isProven = !views.isEmpty() && hasUnchangedLabels.getAsBoolean();
        for (ViewDefinition oldView : views) {
            ViewBinding oldBinding = Objects.requireNonNull(oldView.binding());
            ViewDefinition view =
                    Objects.requireNonNull(editor.getCatalog().views().get(oldView.id()));
            ViewBinding binding = Objects.requireNonNull(view.binding());
            boolean wasKnown = oldBinding.isKnownEnum(oldType);
            if (wasKnown && isProven && keepsLabels(oldBinding.renamedLabels(), binding.renamedLabels())) {
                editor.putView(view.withBinding(binding.withAddedKnownEnum(newType)));
            } else if (binding.knownEnumHashes() != null && (wasKnown || from == null)) {
                editor.putView(view.withBinding(removeKnownEnums(before, binding)));
            }
        }
    }

    private boolean keepsLabels(List<RenamedLabel> oldHistory, List<RenamedLabel> history) {
        EnumType oldType = from != null ? from : findTextType(oldHistory);
        EnumType newType = to != null ? to : findTextType(history);
        return history.stream().map(RenamedLabel::label).allMatch(constant -> {
            String oldLabel = LabelResolver.findLabel(oldHistory, oldType, constant);
            String label = LabelResolver.findLabel(history, newType, constant);
            return !LabelLineage.canHaveLabel(oldType, oldLabel) || Objects.equals(label, oldLabel);
        });
    }

    /** Removes both types, and all former definitions, so that no later rename of {@code to} reaches a recorded definition. */
    private ViewBinding removeKnownEnums(Catalog catalog, ViewBinding binding) {
        List<SourceEnum> enums = KnownEnums.listServedEnums(catalog);
        Set<String> removedNames = enums.stream()
                .filter(each -> each.type().equals(from) || each.type().equals(to))
                .map(SourceEnum::mirroredName)
                .collect(Collectors.toSet());
        return binding.withKnownEnums(enums.stream()
                .filter(each -> !removedNames.contains(each.mirroredName()))
                .map(SourceEnum::type)
                .distinct()
                .filter(binding::isKnownEnum)
                .toList());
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

    private boolean readsColumn(Catalog catalog, ViewDefinition view, int id) {
        return readsColumn(catalog, view, (readTableId, readId) -> readTableId == tableId && readId == id);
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
