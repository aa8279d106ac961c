package io.livemirror.distribution.postgres;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** The tables of one schema on one shard after each of its transactions. One thread writes at a time, and any may read. */
final class ShardHistory {
    /** The result of a query, as texts by column name. */
    record Rows(List<String> columnNames, List<Map<String, String>> values) {
        static Rows readRows(Connection connection, String query) throws SQLException {
            try (Statement statement = connection.createStatement();
                    ResultSet result = statement.executeQuery(query)) {
                List<String> names = new ArrayList<>();
                for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
                    names.add(result.getMetaData().getColumnLabel(index));
                }
                List<Map<String, String>> values = new ArrayList<>();
                while (result.next()) {
                    Map<String, String> row = new HashMap<>();
                    for (int index = 0; index < names.size(); index++) {
                        row.put(names.get(index), String.valueOf(result.getString(index + 1)));
                    }
                    values.add(row);
                }
                return new Rows(names, values);
            }
        }
    }

    /** The tables after a transaction that committed between {@code start} and {@code end}. */
    record State(OffsetDateTime start, OffsetDateTime end, Map<String, Rows> tables) {}

    private final String schemaName;
    private final List<State> states = new CopyOnWriteArrayList<>();

    ShardHistory(String schemaName) {
        this.schemaName = schemaName;
    }

    /** Runs {@code script} as one transaction, and records the state after it. */
    void executeTransaction(Connection shard, String script) throws SQLException {
        OffsetDateTime start = readClock(shard);
        Sql.execute(shard, script);
        OffsetDateTime end = readClock(shard);
        Map<String, Rows> tables = new HashMap<>();
        for (String name : Sql.queryRows(shard, """
                SELECT relname FROM pg_depend d JOIN pg_class c ON c.oid = d.objid
                WHERE d.refclassid = 'pg_namespace'::regclass AND d.refobjid = '%s'::regnamespace AND d.classid = 'pg_class'::regclass
                  AND relkind IN ('r', 'p') AND relpersistence = 'p' AND NOT relispartition""".formatted(schemaName))) {
            tables.put(name, Rows.readRows(shard, "TABLE " + schemaName + "." + name));
        }
        states.add(new State(start, end, tables));
    }

    List<State> getStates() {
        return states;
    }

    /** Returns the states that the shard can have had at {@code time}, or none if that precedes the first. */
    List<State> listStatesAt(OffsetDateTime time) {
        List<State> candidates = new ArrayList<>();
        for (State state : states) {
            if (!state.end.isAfter(time)) {
                candidates.clear();
                candidates.add(state);
            } else if (!state.start.isAfter(time) && !candidates.isEmpty()) {
                candidates.add(state);
            }
        }
        return candidates;
    }

    private static OffsetDateTime readClock(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT clock_timestamp()")) {
            result.next();
            return result.getObject(1, OffsetDateTime.class);
        }
    }
}
