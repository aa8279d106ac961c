package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.TableDefinition;
import io.livemirror.connector.runtime.schema.ColumnFill;
import io.livemirror.connector.runtime.schema.Purge;
import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Applies the {@link ColumnFill}s of one reading of the catalog as updates, so that their tables stay online. Callers
 * hold the lock.
 */
final class ColumnFiller implements ColumnFill.Preparer {
    /** Bounds the memory, and the time for which the source's watermark stands still. */
    private static final long MAX_BYTE_COUNT = 32 << 20;

    private record Request(int tableId, List<ColumnFill> fills) {}

    /** Each row is its key, and then the value of each fill. */
    private record Rows(List<DataType> types, List<Batch> batches) {}

    private final ConnectorContext context;
    private final FollowedTables tables;
    private final Map<Request, Optional<Rows>> preparedRows = new HashMap<>();
    private long byteCount;

    ColumnFiller(ConnectorContext context, FollowedTables tables) {
        this.context = context;
        this.tables = tables;
    }

    @Override
    public boolean prepareFills(int tableId, List<ColumnFill> fills) {
        return preparedRows
                .computeIfAbsent(new Request(tableId, fills), this::readRows)
                .isPresent();
    }

    void applyFills(TableSchema schema, List<ColumnFill> fills) {
        Rows rows = Objects.requireNonNull(preparedRows.get(new Request(schema.id(), fills)))
                .orElseThrow();
        List<Integer> columnIds = Stream.concat(
                        schema.keyColumnIds().stream(), fills.stream().map(ColumnFill::columnId))
                .toList();
        for (Batch batch : rows.batches) {
            MirrorReader.convertRows(rows.types, batch, schema, columnIds, tables.log.getTransaction()::update);
        }
    }

    private Optional<Rows> readRows(Request request) {
        TableDefinition table = context.catalogs().getCatalog().tables().get(request.tableId);
        FollowedTable followed = tables.findMirroredTable(request.tableId);
        if (table == null || followed == null || !tables.exposeChanges(followed)) {
            return Optional.empty();
        }
        TableSchema schema = table.schema();
        StringJoiner items = new StringJoiner(", ").add(MirrorReader.formatKey(schema));
        StringJoiner differences = new StringJoiner(" OR ", "WHERE ", "");
        for (ColumnFill fill : request.fills) {
            String constant = fill.constantText() == null
                    ? "NULL"
                    : "'" + fill.constantText().replace("'", "''") + "'";
            String value = fill.fromColumnId() == 0 ? constant + "::text" : Purge.formatColumnName(fill.fromColumnId());
            items.add(value);
            differences.add(
                    schema.findColumnIndex(fill.columnId()) < 0
                            ? "true"
                            : value + "::text IS DISTINCT FROM " + Purge.formatColumnName(fill.columnId()) + "::text");
        }
        // Keys that change one after the other could collide, so a key column must have its values already.
        boolean fillsKey =
                request.fills.stream().anyMatch(fill -> schema.keyColumnIds().contains(fill.columnId()));
        Rows rows = new Rows(new ArrayList<>(), new ArrayList<>());
        try {
            context.mirror()
                    .readRows(
                            schema,
                            context.sourceName(),
                            items.toString(),
                            differences.toString(),
                            tables.getHeartbeatMicros(),
                            (types, batch) -> {
                                BatchBuilder copy = new BatchBuilder(types, batch.rowCount());
                                copy.appendAll(batch);
                                byteCount += copy.getRetainedBytes();
                                if (fillsKey || byteCount > MAX_BYTE_COUNT) {
                                    throw new LivemirrorException(
                                            SqlState.PROGRAM_LIMIT_EXCEEDED, "too many rows differ");
                                }
                                if (rows.types.isEmpty()) {
                                    rows.types.addAll(types);
                                }
                                rows.batches.add(copy.build());
                            });
            return Optional.of(rows);
        } catch (LivemirrorException _) {
            return Optional.empty();
        }
    }
}
