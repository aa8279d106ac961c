package io.livemirror.definition.relation;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.schema.RenamedLabel;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.EnumType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the label that all sources now have for an enum constant of a view. */
public final class LabelResolver {
    private LabelResolver() {}

    /**
     * A source's definition of an enum.
     *
     * @param mirroredName of the mirrored column's enum, which differs while only some shards have renamed the type
     * @param isServed false if only a query of staged sources reads the column's values from this source
     */
    public record SourceEnum(
            int sourceId, int tableId, int columnId, EnumType type, String mirroredName, boolean isServed) {}

    /** Omits the tables that a source cannot load, whose definitions can be outdated. */
    public static Set<SourceEnum> listSourceEnums(Catalog catalog) {
        Set<SourceEnum> enums = new LinkedHashSet<>();
        for (TableDefinition table : catalog.tables().values()) {
            TableOrigin origin = catalog.bindings().getOrigin(table.schema().id());
            for (TableOrigin.Group group : origin.groups()) {
                for (TableBinding.Column column : group.binding().columns()) {
                    if (group.binding().problem() != null || !(column.type().details() instanceof EnumType type)) {
                        continue;
                    }
                    String mirroredName = findMirroredName(table.schema(), column.columnId(), type);
                    for (int id : group.sourceIds()) {
                        SourceDefinition source = catalog.sources().get(id);
                        if (source != null) {
                            enums.add(new SourceEnum(
                                    id,
                                    table.schema().id(),
                                    column.columnId(),
                                    type,
                                    mirroredName,
                                    !source.staged() || origin.createdStaged()));
                        }
                    }
                }
            }
        }
        return enums;
    }

    private static String findMirroredName(TableSchema table, int columnId, EnumType sourceType) {
        int index = table.findColumnIndex(columnId);
        return RenamedLabel.formatTypeName(
                index >= 0 && table.columns().get(index).type().details() instanceof EnumType type ? type : sourceType);
    }

    /** Returns one entry, without type labels, for each constant that has another label on any source. */
    static List<RenamedLabel> resolveLabels(Catalog catalog, List<RenamedLabel> history) {
        if (history.isEmpty()) {
            return history;
        }
        Map<String, Set<EnumType>> definitionsByName = new TreeMap<>();
        for (SourceEnum each : listSourceEnums(catalog)) {
            if (each.isServed) {
                for (String name : List.of(each.mirroredName, RenamedLabel.formatTypeName(each.type))) {
                    definitionsByName
                            .computeIfAbsent(name, _ -> new HashSet<>())
                            .add(each.type);
                }
            }
        }
        List<RenamedLabel> renames = new ArrayList<>();
        for (String constant :
                history.stream().map(RenamedLabel::label).distinct().toList()) {
            definitionsByName.forEach((name, definitions) -> {
                Set<@Nullable String> labels = new HashSet<>();
                definitions.forEach(type -> labels.add(findLabel(history, type, constant)));
                String label = labels.size() == 1 ? labels.iterator().next() : null;
                if (!constant.equals(label)) {
                    renames.add(new RenamedLabel(name, List.of(), constant, label));
                }
            });
        }
        return renames;
    }

    /**
     * Returns the label of {@code constant} in {@code type}, or null if it is ambiguous. A definition that {@code history} lacks,
     * such as a new source's, has the label of the last entry if it contains that.
     */
    public static @Nullable String findLabel(List<RenamedLabel> history, EnumType type, String constant) {
        String typeName = RenamedLabel.formatTypeName(type);
        String label = constant;
        for (RenamedLabel entry : history) {
            String entryLabel = entry.currentLabel();
            if (entry.matchesDefinition(type, constant)) {
                return entryLabel;
            } else if (entry.matchesConstant(typeName, constant)) {
                label = entryLabel == null || type.getLabels().contains(entryLabel) ? entryLabel : constant;
            }
        }
        return label;
    }
}
