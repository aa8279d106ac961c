package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Grant.Privilege;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.TableFile;
import io.livemirror.catalog.WritableTable;
import io.livemirror.cluster.workspace.RowIdColumn;
import io.livemirror.cluster.workspace.TableFileWriter;
import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import io.livemirror.core.vector.Vectors;
import io.livemirror.definition.ddl.CatalogChange;
import io.livemirror.definition.ddl.RowChange;
import io.livemirror.definition.relation.Constants;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.expression.Literals;
import io.livemirror.sql.ast.WriteStatement.ActionKind;
import io.livemirror.sql.binder.ConstantBinder;
import io.livemirror.sql.binder.WriteQueries;
import io.livemirror.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One statement's change to the rows of one table. New rows go to new files, and each file with a deleted row is rewritten. */
final class TableWrite implements AutoCloseable {
    /** The objects of a vector, which outweigh the values of a small batch. */
    private static final int VECTOR_OVERHEAD_BYTES = 256;

    private static final List<ActionKind> ACTION_KINDS = List.of(ActionKind.values());

    private final SessionState state;
    private final WritableTable table;
    /** Those of the statement's start, which another transaction can have changed since. */
    private final Map<Integer, String> defaultExpressions;

    private final Set<Privilege> privileges;
    private final TableFileWriter writer;
    private final Map<Integer, BitSet> deletedRowsByFileIndex = new HashMap<>();
    /** By column, the values of the defaults that the inserted rows need. */
    private @Nullable Map<ColumnSchema, Literal> defaults;

    private List<Batch> bufferedBatches = new ArrayList<>();
    private long bufferedBytes;
    private long changedRowCount;
    private boolean deletesAllRows;
    private @Nullable Long snapshotMicros;

    /** The size of the files that this statement removes or rewrites. */
    private long replacedBytes;

    /** The row ids that the statement deletes must come from a query on {@code catalog}. */
    TableWrite(SessionState state, Catalog catalog, WritableTable target, Set<Privilege> privileges) {
        this.state = state;
        this.privileges = privileges;
        defaultExpressions = target.defaultExpressions();
        table = RowChange.reloadNamedTable(catalog, target);
        snapshotMicros = table.snapshotMicros();
        writer = state.transaction.tables.createWriter(table, byteCount -> {
            if (byteCount > replacedBytes && RowChange.isSubjectToQuota(privileges)) {
                catalog.getWorkspaces().checkQuota(target.getSchema().schemaName(), byteCount - replacedBytes);
            }
        });
    }

    static void requirePermission(SessionState state, Catalog catalog, WritableTable table, Set<Privilege> privileges) {
        if (state.transaction.isReadOnly() && (!table.isTemporary() || privileges.contains(Privilege.TRUNCATE))) {
            throw new LivemirrorException(
                    SqlState.READ_ONLY_SQL_TRANSACTION, "cannot change rows in a read-only transaction");
        }
        if (table.isTemporary()) {
            return;
        }
        if (state.transaction.getIsolationLevel().equals("serializable")) {
            throw LivemirrorException.createUnsupported(
                    "changing rows in a SERIALIZABLE transaction (use REPEATABLE READ)");
        }
        RowChange.requirePrivileges(
                new RoleRights(catalog, state.getCurrentRole()), RowChange.reloadTable(catalog, table), privileges);
    }

    int getTargetInputBytes() {
        return writer.getTargetInputBytes();
    }

    void deleteAllRows() {
        deletesAllRows = true;
        replacedBytes = TableFile.sumBytes(table.files());
    }

    /** Makes the result of {@code execution} the only rows of a materialized view. */
    void storeResult(QueryRunner.Execution execution) {
        deleteAllRows();
        snapshotMicros = ViewSnapshots.findOldestSnapshot(execution);
        insertRows(execution.rows(), table.getSchema().columns());
    }

    void insertRows(RowSource rows, List<ColumnSchema> columns) {
        for (Batch batch = rows.readBatch(Long.MAX_VALUE); batch != null; batch = rows.readBatch(Long.MAX_VALUE)) {
            changedRowCount += batch.rowCount();
            bufferRows(batch, columns);
        }
        flushRows(columns);
    }

    /** Inserts the rows that {@code rows} returns on another thread. */
    void insertLazily(List<ColumnSchema> columns, int rowCount, long byteCount, Supplier<List<Batch>> rows) {
        changedRowCount += rowCount;
        submitRows(columns, byteCount, rows);
    }

    /** Applies the result of a {@link WriteQueries} query. A second action on a row is an error in MERGE, and is otherwise skipped. */
    void applyActions(RowSource rows, boolean isMerge) {
        List<ColumnSchema> columns = table.getSchema().columns();
        for (Batch batch = rows.readBatch(Long.MAX_VALUE); batch != null; batch = rows.readBatch(Long.MAX_VALUE)) {
            LongVector rowIds = (LongVector) batch.columns()[WriteQueries.ROW_ID_INDEX];
            long[] actions = ((LongVector) batch.columns()[WriteQueries.ACTION_INDEX]).values();
            int[] insertedRows = new int[batch.rowCount()];
            int insertedCount = 0;
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                ActionKind action = ACTION_KINDS.get((int) actions[rowIndex]);
                if (action == ActionKind.NOTHING) {
                    continue;
                }
                if (action == ActionKind.INSERT || deleteRow(getRowId(rowIds, rowIndex))) {
                    changedRowCount++;
                    if (action != ActionKind.DELETE) {
                        insertedRows[insertedCount++] = rowIndex;
                    }
                } else if (isMerge) {
                    throw new LivemirrorException(
                            SqlState.CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time");
                }
            }
            if (insertedCount > 0) {
                Batch values = new Batch(
                        Arrays.copyOfRange(batch.columns(), WriteQueries.FIRST_VALUE_INDEX, batch.columns().length),
                        batch.rowCount());
                // A selection would retain the bytes of all rows.
                bufferRows(
                        insertedCount == batch.rowCount()
                                ? values
                                : BatchBuilder.copyBatch(
                                        columns.stream().map(ColumnSchema::type).toList(),
                                        values.select(insertedRows, insertedCount)),
                        columns);
            }
        }
        flushRows(columns);
    }

    /** Adds the change to the transaction, checks the unique keys, and returns the number of changed rows. */
    long finishWrite() {
        return finishWrite(null);
    }

    /** {@code rowPositions} describes an inserted row by its index, for the error of a duplicate key. */
    long finishWrite(@Nullable LongFunction<String> rowPositions) {
        List<TableFile> addedFiles = writer.waitForFiles();
        boolean deletesRows = deletesAllRows || !deletedRowsByFileIndex.isEmpty();
        if (deletesRows || !addedFiles.isEmpty()) {
            List<TableFile> files = deletesAllRows ? new ArrayList<>() : rewriteFiles();
            files.addAll(addedFiles);
            WritableTable changed = table.withFiles(files);
            // Merging a committed file would make concurrent inserts conflict.
            changed = state.transaction
                    .tables
                    .mergeFiles(changed, file -> table.isTemporary() || file.content() != null)
                    .apply(changed);
            addChange(changed.files(), deletesRows || !table.listUniqueKeys().isEmpty());
            new UniqueKeyCheck(state, table).checkFiles(addedFiles, rowPositions);
        }
        return changedRowCount;
    }

    /** Checks the existing rows against the constraints, and makes the transaction conflict with any other change of them. */
    void checkAllRows() {
        addChange(table.files(), true);
        state.transaction.tables.retainFiles(table);
        TableSchema schema = table.getSchema();
        for (TableFile file : table.files()) {
            ThreadBudget.checkCancellation();
            for (ColumnSchema column : schema.columns()) {
                if (!column.nullable() && state.service.environment.tableFiles().containsNull(file, column)) {
                    throw TableFileWriter.createNullViolation(schema, column);
                }
            }
        }
        new UniqueKeyCheck(state, table).checkFiles(table.files(), null);
    }

    @Override
    public void close() {
        writer.close();
    }

    private void addChange(List<TableFile> files, boolean isExclusive) {
        state.transaction.addDefinition(
                new CatalogChange(
                        "the write",
                        new RowChange(table, files, snapshotMicros, isExclusive, state.getAuthorization(), privileges)),
                state::sendNotice);
    }

    /** Fails unless the id is that of one of the table's rows. */
    private long getRowId(LongVector rowIds, int index) {
        long rowId = rowIds.isNull(index) ? -1 : rowIds.values()[index];
        int fileIndex = RowIdColumn.getFileIndex(rowId);
        if (rowId < 0
                || fileIndex >= table.files().size()
                || Integer.compareUnsigned(
                                RowIdColumn.getRowIndex(rowId),
                                table.files().get(fileIndex).rowCount())
                        >= 0) {
            throw new LivemirrorException(
                    SqlState.INTERNAL_ERROR,
                    "table \"%s\" has no row with rowId=%d"
                            .formatted(table.getSchema().formatName(), rowId));
        }
        return rowId;
    }

    /** Returns false if the row is deleted already. */
    private boolean deleteRow(long rowId) {
        int fileIndex = RowIdColumn.getFileIndex(rowId);
        BitSet deletedRows = deletedRowsByFileIndex.get(fileIndex);
        if (deletedRows == null) {
            TableFile file = table.files().get(fileIndex);
            ThreadBudget.holdBytes(file.rowCount() / Byte.SIZE);
            replacedBytes += file.byteCount();
            deletedRows = new BitSet(file.rowCount());
            deletedRowsByFileIndex.put(fileIndex, deletedRows);
        }
        boolean wasDeleted = deletedRows.get(RowIdColumn.getRowIndex(rowId));
        deletedRows.set(RowIdColumn.getRowIndex(rowId));
        return !wasDeleted;
    }

    /** Returns the table's files without the deleted rows. */
    private List<TableFile> rewriteFiles() {
        List<TableFile> files = new ArrayList<>();
        List<Integer> rewrittenIndexes = new ArrayList<>();
        for (int fileIndex = 0; fileIndex < table.files().size(); fileIndex++) {
            TableFile file = table.files().get(fileIndex);
            BitSet deletedRows = deletedRowsByFileIndex.get(fileIndex);
            if (deletedRows == null) {
                files.add(file);
            } else if (deletedRows.cardinality() < file.rowCount()) {
                writer.submitRewrite(List.of(file), deletedRows);
                rewrittenIndexes.add(files.size());
                files.add(file);
            }
        }
        Iterator<TableFile> rewritten = writer.waitForFiles().iterator();
        rewrittenIndexes.forEach(index -> files.set(index, rewritten.next()));
        return files;
    }

    /** Returns the bytes that the defaults of the columns other than {@code columns} add to each row. */
    long measureDefaults(List<ColumnSchema> columns) {
        return evaluateDefaults(columns).values().stream()
                .mapToLong(value -> Vectors.measureVector(Literals.toVector(value, 1), 1))
                .sum();
    }

    private void bufferRows(Batch batch, List<ColumnSchema> columns) {
        long defaultBytes = measureDefaults(columns);
        int maxRowCount = (int) Math.max(1, writer.getTargetInputBytes() / Math.max(1, defaultBytes));
        if (batch.rowCount() > maxRowCount) {
            batch.splitByRowCount(maxRowCount, part -> bufferRows(part, columns));
            return;
        }
        bufferedBatches.add(batch);
        bufferedBytes +=
                batch.measureBytes() + (long) VECTOR_OVERHEAD_BYTES * columns.size() + defaultBytes * batch.rowCount();
        ThreadBudget.reserveForVector(bufferedBytes, 1);
        if (bufferedBytes >= writer.getTargetInputBytes()) {
            flushRows(columns);
        }
    }

    private void flushRows(List<ColumnSchema> columns) {
        List<Batch> batches = bufferedBatches;
        if (!batches.isEmpty()) {
            submitRows(columns, bufferedBytes, () -> batches);
            bufferedBatches = new ArrayList<>();
            bufferedBytes = 0;
        }
    }

    /** A statement inserts only one list of {@code columns}. */
    private Map<ColumnSchema, Literal> evaluateDefaults(List<ColumnSchema> columns) {
        if (defaults == null) {
            Map<ColumnSchema, Literal> values = new LinkedHashMap<>();
            for (ColumnSchema column : table.getSchema().columns()) {
                String sql = defaultExpressions.get(column.id());
                if (sql != null && !columns.contains(column)) {
                    values.put(
                            column,
                            Constants.evaluateExpression(
                                    ConstantBinder.bindConstant(SqlParser.parseDefault(sql), column.type()),
                                    new StatementContext(state, state.transaction.getQueryCatalog(), List.of())));
                }
            }
            defaults = values;
        }
        return defaults;
    }

    /** Adds the default of each column that {@code columns} lacks. {@code byteCount} includes those. */
    private void submitRows(List<ColumnSchema> columns, long byteCount, Supplier<List<Batch>> rows) {
        Map<ColumnSchema, Literal> values = evaluateDefaults(columns);
        List<ColumnSchema> storedColumns = new ArrayList<>(columns);
        storedColumns.addAll(values.keySet());
        writer.submitRows(
                storedColumns,
                byteCount,
                () -> rows.get().stream()
                        .map(batch -> batch.appendColumns(values.values().stream()
                                .map(value -> Literals.toVector(value, batch.rowCount()))
                                .toArray(ColumnVector[]::new)))
                        .toList());
    }
}
