package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.TableDefinition;
import io.livemirror.connector.runtime.schema.PublicationReconciler;
import io.livemirror.connector.runtime.schema.Purge;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares the values of a source's mirrored columns, for one reading of the catalog. Callers hold the lock. */
final class ColumnCopyFinder implements PublicationReconciler.CopyFinder {
    private record Request(int tableId, int columnId, Set<Integer> candidateIds) {}

    private final ConnectorContext context;
    private final FollowedTables tables;
    private final Map<Request, Set<Integer>> copyIds = new HashMap<>();

    ColumnCopyFinder(ConnectorContext context, FollowedTables tables) {
        this.context = context;
        this.tables = tables;
    }

    @Override
    public Set<Integer> findCopies(int tableId, int columnId, Set<Integer> candidateIds) {
        return copyIds.computeIfAbsent(new Request(tableId, columnId, candidateIds), this::compareColumns);
    }

    private Set<Integer> compareColumns(Request request) {
        TableDefinition table = context.catalogs().getCatalog().tables().get(request.tableId);
        FollowedTable followed = tables.findMirroredTable(request.tableId);
        if (table == null
                || table.schema().findColumnIndex(request.columnId) < 0
                || followed == null
                || !tables.exposeChanges(followed)) {
            return Set.of();
        }
        TableSchema schema = table.schema();
        ColumnSchema original = schema.columns().get(schema.findColumnIndex(request.columnId));
        List<ColumnSchema> candidates = new ArrayList<>(schema.columns());
        candidates.removeIf(column -> !request.candidateIds.contains(column.id()));
        try {
            // Each query ends at the first differing row, so only a real copy costs a full scan.
            while (!candidates.isEmpty()) {
                List<String> differences = candidates.stream()
                        .map(column -> formatDifference(original, column))
                        .toList();
                if (!candidates.removeAll(findTrueConditions(schema, differences).stream()
                        .map(candidates::get)
                        .toList())) {
                    String hasValue = Purge.formatColumnName(original.id()) + " IS NOT NULL";
                    return findTrueConditions(schema, List.of(hasValue)).isEmpty()
                            ? Set.of()
                            : candidates.stream().map(ColumnSchema::id).collect(Collectors.toSet());
                }
            }
        } catch (LivemirrorException _) {
            // Without the comparison, a view of the column fails until it is replaced.
        }
        return Set.of();
    }

    /** Returns the indexes of the {@code conditions} that are true in the first row where any is. */
    private Set<Integer> findTrueConditions(TableSchema schema, List<String> conditions) {
        Set<Integer> indexes = new HashSet<>();
        context.mirror()
                .readRows(
                        schema,
                        context.sourceName(),
                        conditions.stream().map("nullif(%s, false)"::formatted).collect(Collectors.joining(", ")),
                        "WHERE " + String.join(" OR ", conditions) + " LIMIT 1",
                        tables.getHeartbeatMicros(),
                        (_, batch) -> {
                            for (int index = 0; index < conditions.size(); index++) {
                                if (batch.rowCount() > 0 && !batch.columns()[index].isNull(0)) {
                                    indexes.add(index);
                                }
                            }
                        });
        return indexes;
    }

    private static String formatDifference(ColumnSchema first, ColumnSchema second) {
        String type = isExactNumber(first) && isExactNumber(second) ? "numeric" : "text";
        return "(%s::%s IS DISTINCT FROM %s::%s)"
                .formatted(Purge.formatColumnName(first.id()), type, Purge.formatColumnName(second.id()), type);
    }

    private static boolean isExactNumber(ColumnSchema column) {
        TypeKind kind = column.type().kind();
        return kind.isInteger() || kind == TypeKind.NUMERIC;
    }
}
