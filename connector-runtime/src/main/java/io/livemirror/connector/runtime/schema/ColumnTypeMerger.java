package io.livemirror.connector.runtime.schema;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.MoneyFormat;
import io.livemirror.core.type.OpaqueType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the type of a mirrored column whose values are stored as text, from its types on all sources. */
public final class ColumnTypeMerger {
    private ColumnTypeMerger() {}

    /**
     * Returns {@code mirrored} unless all the types are stored as strings. While the sources disagree on what the text
     * means, the result is opaque.
     */
    public static DataType mergeTypes(DataType mirrored, List<DataType> sourceTypes) {
        List<DataType> types = sourceTypes.stream().distinct().toList();
        if (types.isEmpty()
                || !Stream.concat(Stream.of(mirrored), types.stream())
                        .allMatch(type -> type.getStoredType().kind().isString())) {
            return mirrored;
        }
        DataType first = types.getFirst();
        if (types.stream().allMatch(type -> isPlainString(type) && Objects.equals(type.details(), first.details()))) {
            return (isPlainString(mirrored) ? mirrored : DataType.TEXT).withDetails(first.details());
        }
        if (types.stream().allMatch(type -> type.removeModifiers().equals(first.removeModifiers()))) {
            return types.size() == 1 ? first : first.removeModifiers();
        }
        if (types.stream().anyMatch(type -> type.details() instanceof MoneyFormat)) {
            throw new LivemirrorException(
                    SqlState.DATATYPE_MISMATCH,
                    "a money column has another type or format on another source; give all sources the same type and lc_monetary");
        }
        if (types.stream().allMatch(type -> type.details() instanceof EnumType && type.kind() == first.kind())) {
            // Each source lists its own type first, and all must reach the same result, or they alter the column in
            // turns.
            List<EnumType> definitions = types.stream()
                    .map(type -> (EnumType) Objects.requireNonNull(type.details()))
                    .sorted(Comparator.comparing(EnumType::sqlName)
                            .thenComparing(type -> type.getLabels().toString()))
                    .toList();
            List<String> labels =
                    mergeLabels(definitions.stream().map(EnumType::getLabels).toList());
            if (labels != null) {
                return first.withDetails(definitions.getFirst().withLabels(labels));
            }
        }
        return OpaqueType.createUnnamed(types.stream()
                .map(DataType::formatName)
                .distinct()
                .sorted()
                .collect(Collectors.joining(" or ", "", " (differs between sources)")));
    }

    private static boolean isPlainString(DataType type) {
        return type.kind() == type.getStoredType().kind();
    }

    /** Returns all labels in an order that agrees with each of {@code orders}, or null if there is none. */
    private static @Nullable List<String> mergeLabels(List<List<String>> orders) {
        List<LinkedHashSet<String>> remaining =
                orders.stream().map(LinkedHashSet::new).collect(Collectors.toCollection(ArrayList::new));
        List<String> merged = new ArrayList<>();
        for (remaining.removeIf(Set::isEmpty); !remaining.isEmpty(); remaining.removeIf(Set::isEmpty)) {
            Optional<String> next = remaining.stream()
                    .map(LinkedHashSet::getFirst)
                    .filter(label -> remaining.stream()
                            .allMatch(order ->
                                    !order.contains(label) || order.getFirst().equals(label)))
                    .findFirst();
            if (next.isEmpty()) {
                return null;
            }
            merged.add(next.get());
            remaining.forEach(order -> order.remove(next.get()));
        }
        return merged;
    }
}
