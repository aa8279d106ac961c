package io.livemirror.connector.kafka;

import io.livemirror.connector.runtime.table.PublishedTable;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Finds a PostgreSQL table that is matched by its name, and has the OID of another saved table. Either an unread statement has renamed
 * that one, or a restore from a dump has reused its OID. The problem names its snapshot, so a repeated load finds it in the saved table.
 */
final class UnfollowedRenames {
    private UnfollowedRenames() {}

    /**
     * Returns the problems of the tables that would open the other table's data.
     *
     * @param saved the saved tables, by saved name
     * @param matched those of them that remain, by present name
     * @param exposesRows tests whether the second table's readers would gain data of the first
     */
    static Map<TableSuccession.TableName, String> mapProblems(
            Map<String, PublishedTable> saved,
            Map<String, PublishedTable> matched,
            long snapshotMillis,
            StreamTracker tracker,
            BiPredicate<PublishedTable, PublishedTable> exposesRows) {
        String suffix = " before the snapshot of %s; check its grants, policies and views. To match it by name, %s"
                .formatted(Instant.ofEpochMilli(snapshotMillis), Remedies.NEW_SNAPSHOT);
        Map<String, TableSuccession.TableName> namesByIdentity = tracker.mapNamesByIdentity();
        Map<TableSuccession.TableName, String> problems = new HashMap<>();
        for (PublishedTable old : saved.values()) {
            TableSuccession.TableName next = namesByIdentity.get(TableSuccession.getIdentity(old));
            if (next == null) {
                continue;
            }
            PublishedTable holder = saved.get(next.formatName());
            PublishedTable successor = matched.get(next.formatName());
            String savedProblem = old.keyProblem();
            if (savedProblem != null && savedProblem.endsWith(suffix)) {
                problems.put(next, savedProblem);
            } else if (holder != null
                    && holder.oid() != old.oid()
                    && (successor == null || successor.oid() != old.oid())
                    && hasMostColumns(
                            tracker.mapColumnNumbers(next.formatName()).keySet(), old)
                    && exposesRows.test(old, holder)) {
                problems.put(next, "can have been renamed from " + old.formatName() + suffix);
            }
        }
        return problems;
    }

    private static boolean hasMostColumns(Set<String> names, PublishedTable table) {
        long keptCount = table.columns().stream()
                .filter(column -> names.contains(column.name()))
                .count();
        return 2 * keptCount > table.columns().size();
    }
}
