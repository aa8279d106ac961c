package io.livemirror.workload.lookup;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeRow;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.suite.SuiteLoader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A cluster, whose nodes share the clients. */
public final class ClusterTarget implements LookupTarget {
    private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(30);

    private final ClusterEndpoints endpoints;
    private final int sourceCount;
    private final IngestClient client;
    private final List<SourceWriter> writers = new ArrayList<>();
    private final Map<String, TableSchema> tables = new HashMap<>();
    private long sequence;
    private long timestampMicros;

    public ClusterTarget(ClusterEndpoints endpoints, int sourceCount) {
        this.endpoints = endpoints;
        this.sourceCount = sourceCount;
        client = new IngestClient(endpoints.createClientOptions());
    }

    @Override
    public String getName() {
        return "livemirror";
    }

    @Override
    public Connection openConnection(int clientIndex) throws SQLException {
        return endpoints.openConnection(clientIndex, SOCKET_TIMEOUT);
    }

    @Override
    public void loadRows(LookupData data) throws SQLException {
        try (Connection connection = openConnection(0)) {
            SuiteLoader.loadCluster(data, connection, client, sourceCount, System.out);
        }
    }

    @Override
    public void applyChanges(List<List<@Nullable Object>> parcels, List<List<@Nullable Object>> events) {
        while (writers.size() < sourceCount) {
            writers.add(client.openSource(SuiteLoader.formatSourceName(writers.size())));
            sequence = Math.max(sequence, writers.getLast().getSavedSequence());
        }
        sequence++;
        timestampMicros = Math.max(timestampMicros + 1, Timestamps.toMicros(Instant.now()));
        writers.forEach(writer -> writer.beginTransaction(sequence, timestampMicros));
        writeRows(LookupData.PARCEL, parcels, SourceWriter::update);
        writeRows(LookupData.EVENT, events, SourceWriter::insert);
        for (SourceWriter writer : writers) {
            writer.commit();
            writer.heartbeat(timestampMicros);
        }
    }

    private void writeRows(
            String tableName, List<List<@Nullable Object>> rows, BiConsumer<SourceWriter, ChangeRow> change) {
        List<List<ChangeRow>> rowsBySource =
                SuiteLoader.partitionRows(tables.computeIfAbsent(tableName, client::getTable), rows, sourceCount);
        for (int index = 0; index < sourceCount; index++) {
            for (ChangeRow row : rowsBySource.get(index)) {
                change.accept(writers.get(index), row);
            }
        }
    }

    @Override
    public void close() {
        try (client) {
            writers.forEach(SourceWriter::close);
        }
    }
}
