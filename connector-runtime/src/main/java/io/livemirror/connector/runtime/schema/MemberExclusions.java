package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fails a parent that mirrors a column which its new partition or child had excluded, without loading it. Dropping that column would break
 * the parent's views, so the operator decides (journal/bugs/access51-parent-mirrors-excluded-column.md).
 */
final class MemberExclusions {
    private static final String PREFIX = "it has gained a partition or child with the excluded columns ";
    private static final String REMEDY =
            "; drop them from the mirrored table, or run ALTER SOURCE ... RELOAD TABLE to mirror them";

    private MemberExclusions() {}

    /**
     * @param excludedNames the excluded columns of the members that are new in this reading
     * @param unconfirmed the source's previous binding, or {@link TableBinding#NONE} after RELOAD TABLE
     */
    static @Nullable String findProblem(
            PublishedTable parent,
            Map<Integer, Integer> columnIds,
            Set<String> excludedNames,
            TableBinding unconfirmed) {
        String problem = Objects.requireNonNullElse(unconfirmed.problem(), "");
        if (excludedNames.isEmpty() && !problem.startsWith(PREFIX)) {
            return null;
        }
        List<String> names = parent.columns().stream()
                .filter(column -> {
                    int columnId = columnIds.getOrDefault(column.number(), 0);
                    TableBinding.Column old = unconfirmed.findColumn(columnId);
                    return columnId != 0
                            && (excludedNames.contains(column.name())
                                    || (old != null
                                            && problem.startsWith(PREFIX)
                                            && problem.contains(quoteName(old.name()))));
                })
                .map(PublishedColumn::name)
                .filter(name -> !parent.keyNames().contains(name))
                .map(MemberExclusions::quoteName)
                .toList();
        return names.isEmpty() ? null : PREFIX + String.join(", ", names) + REMEDY;
    }

    /**
     * Returns the names to exclude from {@code table}, which has rows of the mirrored table with {@code origin}. They include those for
     * which that has failed as a parent.
     */
    static Set<String> listInheritedNames(PublishedTable table, TableOrigin origin, int sourceId) {
        Set<String> names = new HashSet<>(origin.excludedColumnNames());
        names.addAll(listFailedNames(origin, sourceId));
        return addUnmirroredNames(table, names, origin.sourceColumnNames().values());
    }

    /** Returns the columns for which the mirrored table with {@code origin} has failed as a parent. */
    static Set<String> listFailedNames(TableOrigin origin, int sourceId) {
        TableBinding binding = Objects.requireNonNullElse(origin.findBinding(sourceId), TableBinding.NONE);
        String problem = Objects.requireNonNullElse(binding.problem(), "");
        return binding.columns().stream()
                .map(TableBinding.Column::name)
                .filter(name -> problem.startsWith(PREFIX) && problem.contains(quoteName(name)))
                .collect(Collectors.toSet());
    }

    /** Beside any of {@code excludedNames}, a column outside {@code mirroredNames} can be a renamed one or a copy. */
    static Set<String> addUnmirroredNames(
            PublishedTable table, Set<String> excludedNames, Collection<String> mirroredNames) {
        Set<String> names = new HashSet<>(excludedNames);
        table.columns().stream()
                .map(PublishedColumn::name)
                .filter(name -> !excludedNames.isEmpty() && !mirroredNames.contains(name))
                .forEach(names::add);
        return names;
    }

    /** Returns the columns that {@code parent} has gained since {@code previous}, and that a child in {@code mappings} had and excluded. */
    static Set<String> listMergedNames(
            PublishedTable parent, TableMapping previous, Collection<TableMapping> mappings) {
        Set<String> addedNames = parent.columns().stream()
                .filter(column -> previous.source().findColumn(column.number()) == null)
                .map(PublishedColumn::name)
                .collect(Collectors.toSet());
        if (addedNames.isEmpty() || parent.isPartitioned()) {
            return Set.of();
        }
        return mappings.stream()
                .filter(child -> parent.hierarchy()
                        .members()
                        .containsKey(Integer.toUnsignedLong(child.source().oid())))
                .flatMap(child -> child.source().columns().stream()
                        .filter(column -> Objects.equals(child.columnIds().get(column.number()), 0)))
                .map(PublishedColumn::name)
                .filter(addedNames::contains)
                .collect(Collectors.toSet());
    }

    private static String quoteName(String name) {
        return '"' + name + '"';
    }
}
