package io.livemirror.connector.trino;

import io.airlift.slice.SizeOf;
import io.trino.spi.connector.ConnectorSplit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The part of a scan that one connection reads.
 *
 * @param replicaAddresses the SQL addresses of the nodes that have the rows, in order of preference
 * @param settings the session settings that select the snapshot and the sources
 */
public record SourceSplit(List<String> replicaAddresses, Map<String, String> settings) implements ConnectorSplit {
    @Override
    public long getRetainedSizeInBytes() {
        return Stream.concat(replicaAddresses.stream(), settings.values().stream())
                .mapToLong(SizeOf::estimatedSizeOf)
                .sum();
    }
}
