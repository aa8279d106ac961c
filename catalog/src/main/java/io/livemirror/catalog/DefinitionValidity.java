package io.livemirror.catalog;

import io.livemirror.core.schema.TableSchema;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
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
 * @param dropMicros follows the last drop of a column
 * @param renameMicros follows the last rename of a column
 */
public record DefinitionValidity(
        long latestMicros,
        long nameMicros,
        long columnListMicros,
        long pendingMicros,
        Map<Integer, Long> columnMicros,
        long dropMicros,
        long renameMicros) {
    public static final DefinitionValidity NONE = new DefinitionValidity(0, 0, 0, 0, Map.of(), 0, 0);

    /**
     * Returns the timestamp below which the DDL that remains takes the name from one column and changes another, or 0. A
     * backfill can then have moved values that the stored rows lack.
     */
    public long getBackfillMicros(TableSchema table) {
        List<Long> changeMicros = table.columns().stream()
                .filter(column -> !HiddenColumns.isHidden(column))
                .map(column -> columnMicros.getOrDefault(column.id(), 0L))
                .sorted(Comparator.reverseOrder())
                .toList();
        return Math.max(
                changeMicros.isEmpty() ? 0 : Math.min(dropMicros, changeMicros.get(0)),
                changeMicros.size() < 2 ? 0 : Math.min(renameMicros, changeMicros.get(1)));
    }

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
