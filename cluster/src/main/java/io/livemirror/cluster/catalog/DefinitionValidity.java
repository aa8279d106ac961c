package io.livemirror.cluster.catalog;

import io.livemirror.core.schema.TableSchema;
import java.util.Collection;
import java.util.Map;

/**
 * The snapshots from which the parts of a table's definition apply to one source, after DDL that has kept its rows.
 * A timestamp is 0 if that part has not changed.
 *
 * @param latestMicros follows all such DDL, also DDL that no query can notice
 * @param nameMicros limits every scan
 * @param columnListMicros limits a scan of all columns, which can be {@code SELECT *}
 * @param pendingMicros is like {@code columnListMicros}, for DDL that the mirrored table does not have yet
 * @param columnMicros by column id, limits a scan of that column
 */
public record DefinitionValidity(
        long latestMicros,
        long nameMicros,
        long columnListMicros,
        long pendingMicros,
        Map<Integer, Long> columnMicros) {
    public static final DefinitionValidity NONE = new DefinitionValidity(0, 0, 0, 0, Map.of());

    /** Returns the oldest snapshot at which a scan can read {@code columnIds}. */
    long getValidFromMicros(TableSchema table, Collection<Integer> columnIds) {
        long micros = nameMicros;
        for (int columnId : columnIds) {
            micros = Math.max(micros, columnMicros.getOrDefault(columnId, 0L));
        }
        boolean readsAllColumns = table.columns().stream()
                .allMatch(column -> columnIds.contains(column.id()) || HiddenColumns.isHidden(column));
        return readsAllColumns ? Math.max(micros, Math.max(columnListMicros, pendingMicros)) : micros;
    }
}
