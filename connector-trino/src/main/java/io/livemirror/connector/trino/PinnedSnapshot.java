package io.livemirror.connector.trino;

import io.airlift.slice.Slices;
import io.trino.spi.HostAddress;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.FixedSplitSource;
import io.trino.spi.predicate.Domain;
import io.trino.spi.session.PropertyMetadata;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A REPEATABLE READ transaction that keeps one snapshot readable on every serving replica, for the splits of a query. */
final class PinnedSnapshot implements AutoCloseable {
    /** Each overrides the Livemirror setting of the same name. */
    static final List<PropertyMetadata<?>> SESSION_PROPERTIES = List.of(
            defineProperty("max_staleness", "Fails a query whose snapshot lags more than this, such as '50ms'"),
            defineProperty("staleness_wait", "How long a query waits for a snapshot within max_staleness"),
            defineProperty("min_snapshot_timestamp", "A query waits for a snapshot at or after this timestamp"),
            defineProperty("snapshot_sources", "The comma-separated sources to read"),
            defineProperty("excluded_sources", "The comma-separated sources to leave out"));

    /** How long a scan waits for the keys of a join's other input, which then filter it on the replica. */
    private static final long DYNAMIC_FILTER_TIMEOUT_MILLIS = 1000;

    private final SqlConnection connection;
    private final List<Source> sources;
    private final String selectedSources;
    private final String excludedSources;
    private final String timestamp;
    /** 0 on a node of release 0.5.0. */
    private final String definitionVersion;
    /** The reference tables, and those whose policies can read one. */
    private final List<List<String>> unsplitTableNames;

    private record Source(String name, List<String> replicaAddresses) {}

    private PinnedSnapshot(SqlConnection connection, ConnectorSession session) {
        this.connection = connection;
        Map<String, String> settings = new HashMap<>();
        for (PropertyMetadata<?> property : SESSION_PROPERTIES) {
            String value = session.getProperty(property.getName(), String.class);
            if (value != null) {
                settings.put(property.getName(), value);
            }
        }
        connection.beginTransaction("READ COMMITTED", settings);
        excludedSources = connection.queryText("SHOW excluded_sources");
        String requestedSources = connection.queryText("SHOW snapshot_sources");
        // A named snapshot has the sources of its time, which system.sources does not list.
        sources = connection.queryText("SHOW snapshot_name").isEmpty()
                ? listSources(splitNames(requestedSources), splitNames(excludedSources))
                : List.of();
        // Naming the sources makes the snapshot cover the listed ones even if another is created meanwhile.
        selectedSources = sources.isEmpty()
                ? requestedSources
                : sources.stream().map(Source::name).collect(Collectors.joining(","));
        definitionVersion = connection.queryText(
                "SELECT coalesce(max(setting), '0') FROM pg_catalog.pg_settings WHERE name = 'definition_version'");
        connection.executeStatement("COMMIT");
        settings.put("snapshot_sources", selectedSources);
        connection.beginTransaction("REPEATABLE READ", settings);
        timestamp = connection.queryText("SELECT snapshot_timestamp()::text");
        unsplitTableNames = connection.queryRows("""
                SELECT schema_name, table_name FROM system.reference_tables
                UNION ALL SELECT nspname::text, relname::text FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
                WHERE relrowsecurity AND EXISTS (SELECT FROM system.reference_tables)""", row -> List.of(row.getString(1), row.getString(2)));
    }

    static PinnedSnapshot open(SqlClient client, ConnectorSession session) {
        SqlConnection connection = client.openConnection(List.of());
        try {
            return new PinnedSnapshot(connection, session);
        } catch (RuntimeException e) {
            connection.close();
            throw e;
        }
    }

    /** Returns one split per source of a table. A view, a reference table or a policy chooses its sources, so it is one split, as is any
     * relation if no source is listed. */
    ConnectorSplitSource createSplits(TableScan scan) {
        Domain names = scan.findDomain(RelationColumn.SOURCE);
        List<SourceSplit> splits = sources.isEmpty()
                        || scan.relation().isView()
                        || unsplitTableNames.contains(List.of(
                                scan.relation().schemaName(), scan.relation().name()))
                ? List.of(createSplit(selectedSources, List.of()))
                : sources.stream()
                        .filter(source -> names.includesNullableValue(Slices.utf8Slice(source.name)))
                        .map(source -> createSplit(source.name, source.replicaAddresses))
                        .toList();
        return new FixedSplitSource(splits) {
            @Override
            public long getRequestedDynamicFilterWaitTimeoutMillis() {
                return DYNAMIC_FILTER_TIMEOUT_MILLIS;
            }
        };
    }

    @Override
    public void close() {
        connection.close();
    }

    private SourceSplit createSplit(String sourceNames, List<String> replicaAddresses) {
        // The freshness settings were enforced when the snapshot was chosen.
        return new SourceSplit(
                replicaAddresses,
                Map.of(
                        "as_of_timestamp",
                        timestamp,
                        "livemirror.as_of_definition_version",
                        definitionVersion,
                        "snapshot_sources",
                        sourceNames,
                        "excluded_sources",
                        excludedSources,
                        "max_staleness",
                        "off",
                        "min_snapshot_timestamp",
                        "",
                        "TimeZone",
                        "UTC"));
    }

    /** A selected name that does not exist stays in the list, so that the node refuses the snapshot. */
    private List<Source> listSources(List<String> selectedNames, List<String> excludedNames) {
        Map<Integer, String> addressesByNodeId = new HashMap<>();
        connection
                .queryRows(
                        "SELECT node_id, host, sql_port FROM system.nodes WHERE state <> 'down'",
                        row -> Map.entry(
                                row.getInt(1),
                                HostAddress.fromParts(row.getString(2), row.getInt(3))
                                        .toString()))
                .forEach(node -> addressesByNodeId.put(node.getKey(), node.getValue()));
        Map<String, Source> sourcesByName = new LinkedHashMap<>();
        selectedNames.forEach(name -> sourcesByName.put(name, new Source(name, List.of())));
        connection
                .queryRows(
                        "SELECT name, serving_node_ids FROM system.sources"
                                + (selectedNames.isEmpty() ? " WHERE NOT staged" : ""),
                        row -> new Source(
                                row.getString(1),
                                Arrays.stream((Integer[]) row.getArray(2).getArray())
                                        .filter(addressesByNodeId::containsKey)
                                        .map(addressesByNodeId::get)
                                        .toList()))
                .stream()
                .filter(source -> selectedNames.isEmpty() || selectedNames.contains(source.name))
                .forEach(source -> sourcesByName.put(source.name, source));
        excludedNames.forEach(sourcesByName::remove);
        return List.copyOf(sourcesByName.values());
    }

    private static List<String> splitNames(String text) {
        return text.isEmpty() ? List.of() : List.of(text.split(", ", -1));
    }

    private static PropertyMetadata<String> defineProperty(String name, String description) {
        return PropertyMetadata.stringProperty(name, description, null, false);
    }
}
