package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.TextTuple;
import io.livemirror.connector.postgres.source.CopyStream;
import io.livemirror.connector.postgres.source.EvaluationChecker;
import io.livemirror.connector.postgres.source.ImplicitOperators;
import io.livemirror.connector.postgres.source.ObjectNames;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.TableLocks;
import io.livemirror.connector.postgres.source.TableQueries;
import io.livemirror.connector.runtime.schema.TableMapping.Layout;
import io.livemirror.connector.runtime.table.NameVersions;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the source evaluate the generated columns that its stream omits, for many changes in one query. A stored value that a
 * second evaluation may not reproduce is read from the source's current row instead.
 */
final class GeneratedColumns {
    /**
     * A domain is replaced by its base type, so that no CHECK runs. An expression is not reproducible if it uses a function, an
     * operator or a text search configuration of a user, which can be replaced or depend on the writer's settings, or if it
     * can print a bytea, a float or a geometric value, which bytea_output and extra_float_digits change, or print any value
     * as XML or through an output function.
     */
    private static final String COLUMNS_QUERY = """
            WITH RECURSIVE typed AS (
                SELECT attrelid, attnum, attname, attcollation, atttypid AS type_oid, atttypmod AS type_modifier
                FROM pg_attribute WHERE attrelid = ?::int4::oid AND attnum > 0 AND NOT attisdropped
                UNION ALL
                SELECT attrelid, attnum, attname, attcollation, typbasetype, typtypmod
                FROM typed JOIN pg_type y ON y.oid = type_oid AND y.typtype = 'd')
            SELECT attnum, quote_ident(attname), format_type(type_oid, type_modifier),
                   CASE WHEN attcollation = 0 THEN '' ELSE ' COLLATE ' || attcollation::regcollation END,
                   ARRAY(SELECT DISTINCT %s FROM pg_attribute m
                         JOIN pg_attrdef f ON f.adrelid = m.attrelid AND f.adnum = m.attnum
                         WHERE m.attrelid = ANY (?::int8[]::oid[]) AND m.attname = typed.attname AND m.attgenerated <> ''),
                   ARRAY(SELECT DISTINCT v[1]::int FROM pg_attrdef f, regexp_matches(f.adbin::text, ':varattno (\\d+)', 'g') v
                         WHERE f.adrelid = attrelid AND f.adnum = attnum),
                   EXISTS (SELECT FROM pg_attrdef f JOIN pg_attribute m ON m.attrelid = f.adrelid AND m.attnum = f.adnum
                           WHERE f.adrelid = typed.attrelid AND f.adnum = typed.attnum AND m.attgenerated = 's' AND (
                               EXISTS (SELECT FROM pg_depend d WHERE d.classid = 'pg_attrdef'::regclass AND d.objid = f.oid AND d.refobjid >= 16384
                                       AND d.refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_ts_config'::regclass))
                               OR f.adbin::text ~ 'XMLEXPR|funcresulttype 2275 '
                               OR (f.adbin::text ~ 'COERCEVIAIO' AND f.adbin::text ~ 'type (17|60[0-4]|628|70[01]|718|\\d{5,}) '))),
                   coalesce((SELECT min(o.oprnamespace::regnamespace::text) FROM pg_opclass c
                             JOIN pg_amop a ON a.amopfamily = c.opcfamily AND a.amoplefttype = type_oid AND a.amoprighttype = type_oid
                             JOIN pg_operator o ON o.oid = a.amopopr AND o.oprname = '='
                             WHERE c.opcdefault AND c.opcintype = type_oid), 'pg_catalog')
            FROM typed JOIN pg_type y ON y.oid = type_oid AND y.typtype <> 'd'""";

    private static final String LOCKING_COLUMNS_QUERY = COLUMNS_QUERY.formatted("pg_get_expr(f.adbin, f.adrelid)");

    /** pg_get_expr locks the relation that supplies the column names. This uses a view with 82 columns, and aliases the inputs. */
    private static final String LOCK_FREE_COLUMNS_QUERY = COLUMNS_QUERY.formatted("""
            (SELECT format('SELECT %s FROM (SELECT %s) aliased', pg_get_expr(f.adbin, 'information_schema.routines'::regclass),
                           string_agg(format('%I AS %I', a.attname, s.attname), ', ' ORDER BY a.attnum))
             FROM pg_attribute a JOIN pg_attribute s ON s.attrelid = 'information_schema.routines'::regclass AND s.attnum = a.attnum
             WHERE a.attrelid = f.adrelid AND strpos(f.adbin::text, ':varattno ' || a.attnum || ' ') > 0)""");

    private static final long MAX_LOCK_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_ROWS_LENGTH = 16 << 20;

    /** An Insert or Update message of transaction {@code xid}, positioned after the relation's OID. */
    record Change(int xid, byte type, ByteBuffer body) {}

    private record Column(
            String name,
            String type,
            String collateClause,
            List<String> expressions,
            List<Integer> inputNumbers,
            boolean isRead,
            String operatorSchema) {
        Column withExpression(String expression) {
            return new Column(name, type, collateClause, List.of(expression), inputNumbers, isRead, operatorSchema);
        }

        /** Uses the type's own operator, which the key's index supports. */
        String formatEquality(String value) {
            return "t.%s::%s OPERATOR(%s.=) %s".formatted(name, type, operatorSchema, value);
        }
    }

    private final PublishedTable table;
    private final List<PublishedColumn> outputs;
    private final Layout layout;
    private final TextTuple oldTuple;
    private final TextTuple tuple;
    private final Map<Integer, Column> columns = new HashMap<>();
    private final SortedSet<Integer> inputNumbers = new TreeSet<>();
    /** The outputs whose expressions {@link ImplicitOperators} has rewritten. */
    private final Set<Integer> qualifiedNumbers = new HashSet<>();

    private final Set<Integer> lookupXids = new HashSet<>();
    private final EvaluationChecker checker = new EvaluationChecker();
    private boolean readsOutputs;
    private boolean hasLaterValues;
    private boolean isIrreproducible;
    private boolean hasIncompleteInputs;
    private boolean isTableLocked;
    /** Null until a change of the current batch needs it. */
    private @Nullable UnchangedValues unchangedValues;

    GeneratedColumns(PublishedTable table, List<PublishedColumn> outputs, Layout layout) {
        this.table = table;
        this.outputs = outputs;
        this.layout = layout;
        oldTuple = new TextTuple(layout.columnNumbers().size());
        tuple = new TextTuple(layout.columnNumbers().size());
    }

    /** Returns the bodies of the first changes, usually all, each followed by a TupleData of the generated values. */
    List<ByteBuffer> appendValues(
            List<Change> changes, UnchangedValues.RowReader reader, SourceConnection connection, XidWaiter waiter)
            throws SQLException, InterruptedException {
        long deadlineNanos = 0;
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                return evaluateBatch(changes, reader, connection, waiter, false);
            } catch (SQLException exception) {
                if (!TableLocks.isLockTimeout(exception)
                        || (!isFirstAttempt && System.nanoTime() - deadlineNanos > 0)) {
                    throw exception;
                }
            }
            if (isFirstAttempt) {
                // All tables of the source wait with this one, so it retries only if no evaluation can replace the
                // read.
                List<ByteBuffer> bodies = evaluateWithoutLock(changes, reader, connection, waiter);
                if (bodies != null) {
                    return bodies;
                }
                deadlineNanos = System.nanoTime() + MAX_LOCK_WAIT_NANOS;
            }
        }
    }

    /** Treats each row version as superseded. Returns null if no output is read from the table, or only the table has its value. */
    private @Nullable List<ByteBuffer> evaluateWithoutLock(
            List<Change> changes, UnchangedValues.RowReader reader, SourceConnection connection, XidWaiter waiter)
            throws SQLException, InterruptedException {
        if (columns.isEmpty()) {
            try {
                readColumns(connection, LOCK_FREE_COLUMNS_QUERY);
            } catch (SQLException | LivemirrorException _) {
                // An input's attnum exceeds the view's column count, or differs between partitions.
                return null;
            }
        }
        List<BitSet> unchangedOutputs = new ArrayList<>();
        String rows = formatRows(changes, unchangedOutputs, reader, waiter, true);
        if (!readsOutputs || hasLaterValues || isIrreproducible || usesObjectNames()) {
            return null;
        }
        isTableLocked = true;
        try {
            return evaluateSuperseded(rows, changes, unchangedOutputs, connection);
        } finally {
            isTableLocked = false;
        }
    }

    /** With {@code completesInputs}, the mirror also supplies the unchanged inputs of the columns that are read from the source. */
    private List<ByteBuffer> evaluateBatch(
            List<Change> changes,
            UnchangedValues.RowReader reader,
            SourceConnection connection,
            XidWaiter waiter,
            boolean completesInputs)
            throws SQLException, InterruptedException {
        if (columns.isEmpty()) {
            readColumns(connection, LOCKING_COLUMNS_QUERY);
        }
        List<BitSet> unchangedOutputs = new ArrayList<>();
        String rows = formatRows(changes, unchangedOutputs, reader, waiter, completesInputs);
        boolean hasLookups = hasLaterValues;
        List<ByteBuffer> bodies = readValues(formatQuery(rows, Set.of()), changes, unchangedOutputs, connection);
        if (hasLaterValues && hasIncompleteInputs && !hasLookups && !completesInputs) {
            return evaluateBatch(changes, reader, connection, waiter, true);
        }
        if (hasLookups || !hasLaterValues || isIrreproducible || usesObjectNames()) {
            return bodies;
        }
        // Refusing the snapshots before each superseded row would keep a table with a hot row unreadable.
        List<ByteBuffer> evaluated = evaluateSuperseded(rows, changes, unchangedOutputs, connection);
        hasLaterValues = evaluated == null;
        return Objects.requireNonNullElse(evaluated, bodies);
    }

    /** Returns the VALUES of the first changes, and adds an element to {@code unchangedOutputs} for each. */
    private String formatRows(
            List<Change> changes,
            List<BitSet> unchangedOutputs,
            UnchangedValues.RowReader reader,
            XidWaiter waiter,
            boolean completesInputs)
            throws SQLException, InterruptedException {
        hasIncompleteInputs = false;
        StringJoiner rows = new StringJoiner(", ");
        lookupXids.clear();
        hasLaterValues = false;
        unchangedValues = null;
        while (unchangedOutputs.size() < changes.size() && rows.length() < MAX_ROWS_LENGTH) {
            int index = unchangedOutputs.size();
            unchangedOutputs.add(new BitSet());
            rows.add(formatRow(index, changes.get(index), unchangedOutputs.getLast(), completesInputs, number -> {
                if (unchangedValues == null) {
                    unchangedValues = new UnchangedValues(table, layout, changes, inputNumbers, reader);
                }
                return Optional.ofNullable(unchangedValues.findText(index, number));
            }));
        }
        unchangedValues = null;
        if (!lookupXids.isEmpty()) {
            waiter.waitUntilVisible(lookupXids);
        }
        return rows.toString();
    }

    /** Returns null if the value that a writer stored in a superseded row can differ from its evaluation. */
    private @Nullable List<ByteBuffer> evaluateSuperseded(
            String rows, List<Change> changes, List<BitSet> unchangedOutputs, SourceConnection connection)
            throws SQLException {
        int oldestXid = lookupXids.stream()
                .reduce((first, second) -> first - second < 0 ? first : second)
                .orElseThrow();
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        try {
            Set<Integer> evaluatedNumbers = findRepeatableOutputs(connection, oldestXid);
            if (evaluatedNumbers.isEmpty()) {
                return null;
            }
            String query = formatQuery(rows, evaluatedNumbers);
            hasLaterValues = false;
            List<ByteBuffer> bodies = readValues(query, changes, unchangedOutputs, connection);
            return !hasLaterValues && EvaluationChecker.isIndependentOfSettings(connection, query) ? bodies : null;
        } catch (SQLException exception) {
            if (!isTableLocked && TableLocks.isLockTimeout(exception)) {
                throw exception;
            }
            // An undefined name needs the writer's search path. A lost connection fails the next statement.
            isIrreproducible = String.valueOf(exception.getSQLState()).startsWith("42");
            return null;
        } finally {
            connection.execute("ROLLBACK; DISCARD PLANS");
        }
    }

    private Set<Integer> findRepeatableOutputs(SourceConnection connection, int xid) throws SQLException {
        Set<Integer> numbers = new HashSet<>();
        for (PublishedColumn output : outputs) {
            // No later change replaces the value of a locked table's current row.
            if (getColumn(output.number()).isRead
                    && (!isTableLocked
                            || EvaluationChecker.hasExhaustiveVariants(connection, table.oid(), output.number()))
                    && checker.hasRepeatableFunctions(
                            connection,
                            table.oid(),
                            output.number(),
                            xid,
                            qualifiedNumbers.contains(output.number()))) {
                numbers.add(output.number());
            }
        }
        return numbers;
    }

    /** Returns whether a query reads or prints a value of a type such as regclass, and so changes the search path. */
    private boolean usesObjectNames() {
        return streamUsedNumbers().anyMatch(number -> NameVersions.hasNames(table, number));
    }

    private Stream<Integer> streamUsedNumbers() {
        return Stream.concat(
                inputNumbers.stream(),
                Stream.concat(outputs.stream(), table.listKeyColumns().stream()).map(PublishedColumn::number));
    }

    private List<ByteBuffer> readValues(
            String query, List<Change> changes, List<BitSet> unchangedOutputs, SourceConnection connection)
            throws SQLException {
        CopyStream copy = connection.startCopy("COPY (" + query + ") TO STDOUT");
        TextTuple values = new TextTuple(outputs.size());
        List<ByteBuffer> bodies = new ArrayList<>();
        for (byte[] line = copy.readRow(); line != null; line = copy.readRow()) {
            values.readCopyLine(readsOutputs ? removeExactFlag(line) : line);
            bodies.add(values.appendTo(changes.get(bodies.size()).body, unchangedOutputs.get(bodies.size())));
        }
        return bodies;
    }

    /** Returns whether the last batch has values of the source's current rows that can be from later transactions. */
    boolean hasReadCurrentRows() {
        return hasLaterValues;
    }

    /** The line's last field tells whether the current row still has the change's values. */
    private byte[] removeExactFlag(byte[] line) {
        hasLaterValues |= line[line.length - 2] != 't';
        byte[] values = Arrays.copyOf(line, line.length - 2);
        values[values.length - 1] = '\n';
        return values;
    }

    /** Blocks until the source's other sessions see transactions that the stream has delivered. */
    @FunctionalInterface
    interface XidWaiter {
        void waitUntilVisible(Set<Integer> xids) throws SQLException, InterruptedException;
    }

    private void readColumns(SourceConnection connection, String query) throws SQLException {
        connection
                .queryRows(
                        query,
                        row -> Map.entry(
                                row.getInt(1),
                                new Column(
                                        row.getString(2),
                                        row.getString(3),
                                        row.getString(4),
                                        List.of((String[]) row.getArray(5).getArray()),
                                        List.of((Integer[]) row.getArray(6).getArray()),
                                        row.getBoolean(7),
                                        row.getString(8))),
                        table.oid(),
                        table.listRelationOids())
                .forEach(entry -> columns.put(entry.getKey(), entry.getValue()));
        qualifiedNumbers.clear();
        for (PublishedColumn output : outputs) {
            Column column = getColumn(output.number());
            inputNumbers.addAll(column.inputNumbers);
            readsOutputs |= column.isRead;
            if (column.expressions.size() != 1 || !layout.columnNumbers().containsAll(inputNumbers)) {
                columns.clear();
                throw new LivemirrorException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "generated column \"%s\" does not have one expression over published columns in all its partitions or children; give it one, or drop the mirrored column"
                                .formatted(output.name()));
            }
        }
        for (PublishedColumn output : outputs) {
            Column column = getColumn(output.number());
            String qualified = column.isRead
                    ? ImplicitOperators.qualifyOperators(
                            connection, table.oid(), output.number(), column.expressions.getFirst())
                    : null;
            if (qualified != null) {
                columns.put(output.number(), column.withExpression(qualified));
                qualifiedNumbers.add(output.number());
            }
        }
    }

    /** Returns a row of VALUES: its number, whether each output is evaluated, the inputs, and what finds the current row. */
    private String formatRow(
            int rowNumber,
            Change change,
            BitSet unchangedOutputs,
            boolean completesInputs,
            IntFunction<Optional<String>> unchangedReader) {
        boolean hasOldTuple = TextTuple.readChange(change.type, change.body.duplicate(), oldTuple, tuple);
        StringJoiner row = new StringJoiner(", ", "(", ")").add(Integer.toString(rowNumber));
        Set<Integer> neededNumbers = new HashSet<>();
        for (int index = 0; index < outputs.size(); index++) {
            Column output = getColumn(outputs.get(index).number());
            List<Integer> numbers = output.isRead ? List.of() : output.inputNumbers;
            // An earlier lookup by the old key has missed the row if its key has changed since.
            boolean isUnchanged =
                    !hasOldTuple && !numbers.isEmpty() && numbers.stream().allMatch(this::isUnchanged);
            unchangedOutputs.set(index, isUnchanged);
            neededNumbers.addAll(isUnchanged ? List.of() : numbers);
            row.add(Boolean.toString(!isUnchanged));
        }
        boolean isComplete = true;
        for (int number : inputNumbers) {
            boolean isNeeded = neededNumbers.contains(number);
            Optional<String> text = isUnchanged(number) && (isNeeded || completesInputs)
                    ? unchangedReader.apply(number)
                    : Optional.empty();
            if (text.isPresent()) {
                row.add(formatLiteral(number, text.get()));
            } else {
                row.add(isUnchanged(number) && isNeeded ? formatLookup(change.xid, number) : formatLiteral(number));
                isComplete &= !isUnchanged(number);
            }
        }
        hasIncompleteInputs |= !isComplete;
        if (readsOutputs) {
            lookupXids.add(change.xid);
            row.add("'" + Integer.toUnsignedString(change.xid) + "'")
                    .add(Integer.toUnsignedString(change.body.getInt(change.body.position() - Integer.BYTES)) + "::oid")
                    .add(Boolean.toString(isComplete));
            for (PublishedColumn key : table.listKeyColumns()) {
                TextTuple keyTuple = hasOldTuple && isUnchanged(key.number()) ? oldTuple : tuple;
                row.add(formatLiteral(
                        key.number(), keyTuple.findText(layout.columnNumbers().indexOf(key.number()))));
            }
        }
        return row.toString();
    }

    /** Reads a column of the source's current row. If the row has changed again, that change follows. */
    private String formatLookup(int xid, int number) {
        lookupXids.add(xid);
        hasLaterValues = true;
        if (table.hierarchy().hasMemberKeys()) {
            throw new LivemirrorException(
                    SqlState.DATA_EXCEPTION,
                    "an update omitted a large value that a generated column needs; set REPLICA IDENTITY FULL");
        }
        return table.listKeyColumns().stream()
                .map(key -> getColumn(key.number()).formatEquality(formatLiteral(key.number())))
                .collect(Collectors.joining(
                        " AND ",
                        "(SELECT %s FROM %s t WHERE "
                                .formatted(getColumn(number).name, TableQueries.formatRelation(table)),
                        ")"));
    }

    private String formatLiteral(int number) {
        return formatLiteral(number, tuple.findText(layout.columnNumbers().indexOf(number)));
    }

    private String formatLiteral(int number, @Nullable String text) {
        String literal = SourceConnection.quoteLiteral(text);
        // A name must be resolved at execution, under the search path that printed it.
        return (NameVersions.hasNames(table, number)
                        ? "(SELECT %s::text WHERE %s)".formatted(literal, ObjectNames.SET_SEARCH_PATH)
                        : literal)
                + "::" + getColumn(number).type;
    }

    /** In the columns {@code evaluatedNumbers}, an evaluation replaces a later stored value, unless it misses a current row's value. */
    private String formatQuery(String rows, Set<Integer> evaluatedNumbers) {
        StringJoiner items = new StringJoiner(", ");
        StringJoiner inputs = new StringJoiner(", ").add("column1 AS \".number\"");
        int position = 1;
        StringJoiner exactConditions = new StringJoiner(" AND ");
        for (PublishedColumn output : outputs) {
            Column column = getColumn(output.number());
            inputs.add("column%1$d AS \".%1$d\"".formatted(++position));
            String evaluation = "(%s)::%s".formatted(column.expressions.getFirst(), column.type);
            String stored = "c.\".stored %d\"".formatted(output.number());
            String isExact = "coalesce(c.\".exact %d\", false)".formatted(output.number());
            if (evaluatedNumbers.contains(output.number())) {
                items.add("CASE WHEN %s THEN %s ELSE %s END".formatted(isExact, stored, evaluation));
                exactConditions.add("(%s OR \".complete\" AND bool_and(c.\".reproduced %d\") OVER () IS NOT FALSE)"
                        .formatted(isExact, output.number()));
            } else if (column.isRead) {
                items.add(stored);
                exactConditions.add(isExact);
            } else {
                items.add("CASE WHEN \".%d\" THEN %s END".formatted(position, evaluation));
            }
        }
        for (int number : inputNumbers) {
            inputs.add(
                    "column%d%s AS %s".formatted(++position, getColumn(number).collateClause, getColumn(number).name));
        }
        if (readsOutputs) {
            items.add(exactConditions.toString());
            for (String name : List.of("xid", "tableoid", "complete")) {
                inputs.add("column%d AS \".%s\"".formatted(++position, name));
            }
            for (PublishedColumn key : table.listKeyColumns()) {
                inputs.add("column%d AS \".key %d\"".formatted(++position, key.number()));
            }
        }
        return "SELECT %s FROM (SELECT %s FROM (VALUES %s) v) i %s WHERE %s ORDER BY \".number\""
                .formatted(
                        items,
                        inputs,
                        rows,
                        readsOutputs ? formatCurrentRowJoin(evaluatedNumbers) : "",
                        usesObjectNames() ? ObjectNames.SET_SEARCH_PATH : "true");
    }

    /** The stored values are exact if the change's transaction wrote the row, or if the row still has the change's inputs. */
    private String formatCurrentRowJoin(Set<Integer> evaluatedNumbers) {
        StringJoiner items = new StringJoiner(", ");
        for (PublishedColumn output : outputs) {
            Column column = getColumn(output.number());
            if (column.isRead) {
                StringJoiner sameInputs = new StringJoiner(" AND ").add("i.\".complete\"");
                column.inputNumbers.forEach(number ->
                        sameInputs.add("ROW(t.%1$s)::text = ROW(i.%1$s)::text".formatted(getColumn(number).name)));
                items.add("t.%s AS \".stored %d\"".formatted(column.name, output.number()));
                items.add("t.xmin::text = i.\".xid\" OR (%s) AS \".exact %d\"".formatted(sameInputs, output.number()));
            }
            if (evaluatedNumbers.contains(output.number())) {
                items.add("ROW(t.%s::%3$s)::text = ROW((%s)::%3$s)::text AS \".reproduced %4$d\""
                        .formatted(column.name, column.expressions.getFirst(), column.type, output.number()));
            }
        }
        StringJoiner conditions = new StringJoiner(" AND ");
        for (PublishedColumn key : table.listKeyColumns()) {
            conditions.add(getColumn(key.number()).formatEquality("i.\".key %d\"".formatted(key.number())));
        }
        if (table.hierarchy().hasMemberKeys()) {
            conditions.add("t.tableoid = i.\".tableoid\"");
        }
        return "LEFT JOIN LATERAL (SELECT %s FROM %s t WHERE %s LIMIT 1) c ON true"
                .formatted(
                        items, isTableLocked ? formatEmptyRelation() : TableQueries.formatRelation(table), conditions);
    }

    private String formatEmptyRelation() {
        return streamUsedNumbers()
                .distinct()
                .map(this::getColumn)
                .map(column -> "NULL::%s%s AS %s".formatted(column.type, column.collateClause, column.name))
                .collect(Collectors.joining(", ", "(SELECT NULL::xid AS xmin, NULL::oid AS tableoid, ", " LIMIT 0)"));
    }

    private boolean isUnchanged(int number) {
        return tuple.isUnchanged(layout.columnNumbers().indexOf(number));
    }

    private Column getColumn(int number) {
        Column column = columns.get(number);
        if (column == null) {
            columns.clear();
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE, "a generated column was dropped while it was being evaluated");
        }
        return column;
    }
}
