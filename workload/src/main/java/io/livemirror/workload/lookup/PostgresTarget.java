package io.livemirror.workload.lookup;

import io.livemirror.workload.driver.ResultReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** A PostgreSQL database that the caller provides. Its schema {@code livemirror_lookups} must not exist, and is dropped at the end. */
public final class PostgresTarget implements LookupTarget {
    private static final String SCHEMA = "livemirror_lookups";
    private static final String UPDATE = """
        INSERT INTO parcel SELECT * FROM unnest(?::parcel[]) ON CONFLICT (parcel_id)
        DO UPDATE SET status = excluded.status, hub_id = excluded.hub_id, version = excluded.version;
        INSERT INTO event SELECT * FROM unnest(?::event[])""";

    private final String url;
    private final Connection writer;

    public PostgresTarget(String url) throws SQLException {
        this.url = url;
        writer = openConnection(0);
        ResultReader.executeStatements(writer, List.of("CREATE SCHEMA " + SCHEMA));
    }

    @Override
    public String getName() {
        return "postgres";
    }

    @Override
    public Connection openConnection(int clientIndex) throws SQLException {
        Connection connection = DriverManager.getConnection(url);
        ResultReader.executeStatements(connection, List.of("SET search_path = " + SCHEMA, "SET jit = off"));
        return connection;
    }

    @Override
    public void loadRows(LookupData data) throws SQLException {
        for (String name : data.getTableNames()) {
            ResultReader.executeStatements(
                    writer,
                    List.of("CREATE TABLE %s (%s) WITH (fillfactor = 90)".formatted(name, data.formatColumns(name))));
            CopyIn copy =
                    writer.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + name + " FROM STDIN (FORMAT csv)");
            for (int index = 0; index < data.getChunkCount(name); index++) {
                byte[] text =
                        (formatRows(data.generateChunk(name, index), "\n") + "\n").getBytes(StandardCharsets.UTF_8);
                copy.writeToCopy(text, 0, text.length);
            }
            copy.endCopy();
            ResultReader.executeStatements(
                    writer,
                    List.of(
                            "ALTER TABLE %s ADD PRIMARY KEY (%s)"
                                    .formatted(name, String.join(", ", data.getKeyColumnNames(name))),
                            "VACUUM ANALYZE " + name));
        }
    }

    @Override
    public void applyChanges(List<List<@Nullable Object>> parcels, List<List<@Nullable Object>> events)
            throws SQLException {
        try (PreparedStatement statement = writer.prepareStatement(UPDATE)) {
            statement.setObject(1, formatArray(parcels), Types.OTHER);
            statement.setObject(2, formatArray(events), Types.OTHER);
            statement.execute();
        }
    }

    private static String formatArray(List<List<@Nullable Object>> rows) {
        return rows.isEmpty() ? "{}" : "{\"(" + formatRows(rows, ")\",\"(") + ")\"}";
    }

    /** No generated value needs quotes. */
    private static String formatRows(List<List<@Nullable Object>> rows, String separator) {
        return rows.stream()
                .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining(",")))
                .collect(Collectors.joining(separator));
    }

    @Override
    public void close() throws SQLException {
        try (writer) {
            ResultReader.executeStatements(writer, List.of("DROP SCHEMA " + SCHEMA + " CASCADE"));
        }
    }
}
