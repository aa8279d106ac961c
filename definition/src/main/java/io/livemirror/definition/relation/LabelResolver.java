package io.livemirror.definition.relation;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.TableBinding;
import io.livemirror.cluster.catalog.TableOrigin;
import io.livemirror.core.schema.RenamedLabel;
import io.livemirror.core.type.EnumType;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the label that all sources now have for an enum constant of a view. */
final class LabelResolver {
    private LabelResolver() {}

    /** Returns {@code renames} with the current labels on which the sources agree, or null for those. */
    static List<RenamedLabel> resolveLabels(Catalog catalog, List<RenamedLabel> renames) {
        return renames.stream()
                .collect(Collectors.groupingBy(rename -> List.of(rename.typeName(), rename.label())))
                .values()
                .stream()
                .map(group -> group.getFirst().withNames(group.getFirst().typeName(), findCommonLabel(catalog, group)))
                .toList();
    }

    /** {@code renames} are those of one constant, oldest first. */
    private static @Nullable String findCommonLabel(Catalog catalog, List<RenamedLabel> renames) {
        Set<String> labels = new HashSet<>();
        for (TableOrigin origin : catalog.bindings().origins().values()) {
            for (TableOrigin.Group group : origin.groups()) {
                for (TableBinding.Column column : group.binding().columns()) {
                    if (group.binding().published()
                            && column.type().details() instanceof EnumType type
                            && RenamedLabel.formatTypeName(type)
                                    .equals(renames.getFirst().typeName())) {
                        group.sourceIds().stream()
                                .map(id -> catalog.sources().get(id))
                                .filter(source -> source != null && (!source.staged() || origin.createdStaged()))
                                .forEach(source -> labels.add(findLabel(renames, source.id(), type.getLabels())));
                    }
                }
            }
        }
        return labels.size() > 1
                ? null
                : labels.stream().findAny().orElse(renames.getFirst().label());
    }

    /** A source without a rename can have run it before the view was created, or before it became a source. */
    private static String findLabel(List<RenamedLabel> renames, int sourceId, List<String> sourceLabels) {
        RenamedLabel rename = renames.stream()
                .filter(each -> each.sourceId() == sourceId)
                .findAny()
                .orElse(renames.getFirst());
        boolean isRenamed = rename.sourceId() == sourceId
                || (sourceLabels.contains(rename.currentLabel())
                        && (sourceId >= rename.nextSourceId() || !sourceLabels.contains(rename.label())));
        return isRenamed ? Objects.requireNonNull(rename.currentLabel()) : rename.label();
    }
}
