package io.livemirror.workload.driver;

import io.livemirror.client.IngestClient;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Workload;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Opens destinations on a cluster that has the workload's schema. */
public final class ClusterIngest implements AutoCloseable {
    /** About a second of a source's changes at the highest rates. */
    private static final long MAX_BUFFERED_BYTES_PER_SOURCE = 8 << 20;

    private final Workload workload;
    private final IngestClient client;
    private final Map<Table, TableSchema> schemas;

    public ClusterIngest(ClusterEndpoints endpoints, Workload workload) {
        this.workload = workload;
        this.client =
                new IngestClient(endpoints.createClientOptions().withMaxBufferedBytes(MAX_BUFFERED_BYTES_PER_SOURCE));
        try {
            this.schemas = workload.kind().getTables().stream()
                    .collect(Collectors.toMap(table -> table, table -> client.getTable(table.getName())));
        } catch (RuntimeException exception) {
            client.close();
            throw exception;
        }
    }

    public ChangeDestination openDestination(int sourceIndex) {
        return new ClusterDestination(
                client.openSource(Workload.formatSourceName(sourceIndex)),
                schemas,
                workload.mix().hasKeyChanges());
    }

    /** Opens a feed for each of {@code sourceIndexes}. */
    public List<SourceFeed> openFeeds(List<Integer> sourceIndexes) {
        return sourceIndexes.stream()
                .map(index -> new SourceFeed(workload, index, openDestination(index)))
                .toList();
    }

    @Override
    public void close() {
        client.close();
    }
}
