package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.schema.Purge;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Deletes the rows of a removed partition by their keys, so that its table stays online. Each {@link Purge} runs when the
 * catalog shows the removal, and again when the stream reaches that point, for the rows that were still on their way.
 * Callers hold the lock.
 */
public final class RowPurger {
    private final ConnectorContext context;
    private final FollowedTables tables;

    RowPurger(ConnectorContext context, FollowedTables tables) {
        this.context = context;
        this.tables = tables;
    }

    /** Deletes, in the open transaction, the rows that match {@code condition} as of the last heartbeat. */
    public void deleteRows(FollowedTable table, String condition) {
        tables.recordChange(table);
        TableSchema schema = Objects.requireNonNull(table.schema);
        readKeys(
                table,
                "WHERE " + condition,
                (types, batch) -> MirrorReader.convertRows(
                        types, batch, schema, schema.keyColumnIds(), tables.log.getTransaction()::delete));
    }

    /** Completes the purges at or before {@code offset}. Each earlier transaction has been made visible by a heartbeat. */
    void completePurges(FollowedTable table, long offset) {
        List<Purge> purges = table.mapping.purges();
        tables.setMapping(
                table,
                table.mapping.withPurges(
                        purges.stream().filter(purge -> purge.lsn() > offset).toList(), table.mapping.removedRanges()));
        for (Purge purge : purges) {
            if (purge.lsn() <= offset) {
                readKeys(
                        table,
                        "WHERE (%s) AND (%s) LIMIT 1".formatted(purge.condition(), purge.overlapCondition()),
                        (_, _) -> tables.invalidateTable(
                                table, "rows can belong to a removed partition or to its successor"));
                deleteRows(table, purge.condition());
            }
        }
    }

    private void readKeys(FollowedTable table, String clauses, BiConsumer<List<DataType>, Batch> consumer) {
        try {
            if (table.mapping.isLoaded() && table.schema != null) {
                context.mirror()
                        .readRows(
                                table.schema,
                                context.sourceName(),
                                MirrorReader.formatKey(table.schema),
                                clauses,
                                tables.getHeartbeatMicros(),
                                consumer);
            }
        } catch (LivemirrorException exception) {
            tables.invalidateTable(
                    table, "reading the keys of a removed partition failed with " + exception.getSqlState());
        }
    }
}
