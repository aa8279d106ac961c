package io.livemirror.definition.ddl;

import io.livemirror.catalog.TableOrigin.EnumValues;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Identifies the values of one enum column across its sources' definitions. A value's id is its label before the pending renames. */
final class PendingRenames {
    /** By a definition's labels, its value ids by label. */
    private final Map<List<String>, Map<String, String>> definitions = new HashMap<>();

    PendingRenames(Collection<EnumValues> stored) {
        for (EnumValues values : stored) {
            definitions.put(
                    values.labels(),
                    IntStream.range(0, values.labels().size())
                            .boxed()
                            .collect(Collectors.toMap(values.labels()::get, values.valueIds()::get)));
        }
    }

    /** Makes {@code currentDefinitions} the only ones. {@code migration} has led to one of them, unless it is null. */
    void updateDefinitions(Set<List<String>> currentDefinitions, EnumColumns.@Nullable Migration migration) {
        Map<List<String>, Map<String, String>> updated = new HashMap<>();
        currentDefinitions.forEach(labels -> updated.put(labels, findValueIds(labels)));
        if (migration != null && !definitions.containsKey(migration.current().getLabels())) {
            Map<String, String> valueIds = new HashMap<>();
            findValueIds(migration.previous().getLabels())
                    .forEach((label, valueId) ->
                            valueIds.put(migration.renamedLabels().getOrDefault(label, label), valueId));
            updated.put(
                    migration.current().getLabels(),
                    addNewValues(migration.current().getLabels(), valueIds));
        }
        definitions.clear();
        definitions.putAll(updated);
    }

    /** A definition without a history, as that of a new source, takes each label's only known meaning. */
    private Map<String, String> findValueIds(List<String> labels) {
        Map<String, String> known = definitions.get(labels);
        if (known != null) {
            return known;
        }
        Map<String, String> valueIds = new HashMap<>();
        for (String label : labels) {
            String valueId = findValueId(label);
            if (valueId != null && !valueIds.containsValue(valueId)) {
                valueIds.put(label, valueId);
            }
        }
        return addNewValues(labels, valueIds);
    }

    private static Map<String, String> addNewValues(List<String> labels, Map<String, String> valueIds) {
        valueIds.keySet().retainAll(new HashSet<>(labels));
        Set<String> usedIds = new HashSet<>(valueIds.values());
        for (String label : labels) {
            if (!valueIds.containsKey(label)) {
                String valueId = label;
                while (!usedIds.add(valueId)) {
                    valueId += "+";
                }
                valueIds.put(label, valueId);
            }
        }
        return valueIds;
    }

    /** Returns null unless {@code label} stands for exactly one value. */
    @Nullable
    String findValueId(String label) {
        Set<String> valueIds = listValueIds(label);
        return valueIds.size() == 1 ? valueIds.iterator().next() : null;
    }

    Set<String> listValueIds(String label) {
        return definitions.values().stream()
                .filter(valueIds -> valueIds.containsKey(label))
                .map(valueIds -> valueIds.get(label))
                .collect(Collectors.toSet());
    }

    /** Returns the labels by value id of one of the definitions. */
    Map<String, String> mapLabels(List<String> labels) {
        Map<String, String> labelsById = new HashMap<>();
        definitions.getOrDefault(labels, Map.of()).forEach((label, valueId) -> labelsById.put(valueId, label));
        return labelsById;
    }

    /** Returns the labels that stand for two values. Ids that no definition has together can be one value that was added and renamed. */
    List<String> listReusedLabels() {
        return definitions.keySet().stream()
                .flatMap(List::stream)
                .distinct()
                .filter(label -> {
                    Set<String> labelIds = listValueIds(label);
                    return labelIds.size() > 1
                            && definitions.values().stream()
                                    .anyMatch(valueIds -> valueIds.values().stream()
                                                    .filter(labelIds::contains)
                                                    .count()
                                            > 1);
                })
                .sorted()
                .toList();
    }

    /** Returns nothing once each value has one label. */
    Set<EnumValues> listStoredValues() {
        Set<Map.Entry<String, String>> entries = definitions.values().stream()
                .flatMap(valueIds -> valueIds.entrySet().stream())
                .collect(Collectors.toSet());
        if (entries.stream().map(Map.Entry::getValue).distinct().count() == entries.size()) {
            return Set.of();
        }
        return definitions.entrySet().stream()
                .map(entry -> new EnumValues(
                        entry.getKey(),
                        entry.getKey().stream().map(entry.getValue()::get).toList()))
                .sorted(Comparator.comparing(EnumValues::toString))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
