package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.TableBinding;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

    private static String quoteName(String name) {
        return '"' + name + '"';
    }
}
