package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.catalog.BindingRegistry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of PostgreSQL's catalog that decides answers, and that no change record shows. A {@link Heartbeat} has it once for each
 * connection, and then whenever it changes.
 *
 * @param labelsByOid the labels of all enums, each with a comma and its xmin, which shows a rename that was undone
 * @param problemsByName why each table lacks changes, by this or an earlier report since the snapshot
 */
record CatalogReport(
        Map<String, String> labelsByOid, Map<String, Table> tablesByName, Map<String, String> problemsByName) {
    /** {@code xmin} is that of its row in {@code pg_attribute}, or 0 for a column that only an earlier report has. */
    record Column(int number, long xmin) {}

    /**
     * @param version identifies the catalog rows through which the table is published
     * @param isListed whether it is published only by its name or its root's, and so not from its creation
     * @param isSilent whether its changes have the name of its partition or its ancestor, although a snapshot has its rows
     */
    record Publication(String version, boolean isListed, boolean isSilent) {}

    /**
     * @param fileNode changes with each rewrite or truncation; 0 for a partitioned table
     * @param looksTruncated whether TRUNCATE can have created that file. A rewrite counts its rows, and allocates two OIDs for types.
     * @param wasEmpty whether a file that has replaced the first one was empty at some time, so that it has no rewritten row. A rewrite
     *     counts the rows of each index.
     */
    record Storage(long fileNode, boolean looksTruncated, boolean wasEmpty) {}

    /** {@code typeXmin} is that of the table's row type, which only a change of its name, schema or owner updates. */
    record NameVersion(long ownerOid, long typeXmin) {}

    /**
     * @param rootOid that of the partitioned table to which it belongs, or else its own
     * @param isParent whether it has inheritance children
     * @param publication null unless all its changes are published
     * @param columns empty for a partition, and for an unpublished table that is not partitioned
     * @param uniqueKeys the columns of each unique index that has neither a predicate nor an expression; empty if unpublished
     * @param hasIndexIdentity whether it has REPLICA IDENTITY USING INDEX
     * @param hasRowSecurity whether policies apply to Debezium's role
     * @param xmin that of its row in {@code pg_class}
     */
    record Table(
            String schemaName,
            String name,
            long oid,
            long rootOid,
            boolean isParent,
            @Nullable Publication publication,
            Map<String, Column> columns,
            List<Set<String>> uniqueKeys,
            boolean hasIndexIdentity,
            boolean hasRowSecurity,
            int xmin,
            Storage storage,
            NameVersion nameVersion) {
        /** Returns Debezium's name of the table. */
        String formatId() {
            return schemaName + "." + name;
        }

        boolean isSilent() {
            return publication != null && publication.isSilent;
        }

        Table withEarlierColumns(@Nullable Table previous) {
            Map<String, Column> merged = new TreeMap<>();
            if (previous != null) {
                previous.columns.forEach((columnName, column) -> merged.put(columnName, new Column(column.number, 0)));
            }
            merged.putAll(columns);
            return new Table(
                    schemaName,
                    name,
                    oid,
                    rootOid,
                    isParent,
                    publication,
                    merged,
                    uniqueKeys,
                    hasIndexIdentity,
                    hasRowSecurity,
                    xmin,
                    storage,
                    nameVersion);
        }
    }

    static CatalogReport parse(JsonNode report) {
        Map<String, Table> tablesByName = new TreeMap<>();
        for (JsonNode fields : report.required("tables")) {
            Table table = parseTable(fields);
            tablesByName.put(BindingRegistry.formatName(table.schemaName, table.name), table);
        }
        return new CatalogReport(parseObject(report.required("labels"), JsonNode::asText), tablesByName, Map.of());
    }

    private static Table parseTable(JsonNode fields) {
        JsonNode publication = fields.required(5);
        return new Table(
                fields.required(0).asText(),
                fields.required(1).asText(),
                fields.required(2).asLong(),
                fields.required(3).asLong(fields.required(2).asLong()),
                fields.required(4).asBoolean(),
                publication.isNull()
                        ? null
                        : new Publication(
                                publication.required(0).asText(),
                                publication.required(1).asBoolean(),
                                publication.required(2).asBoolean()),
                parseObject(
                        fields.required(6),
                        column -> new Column(
                                column.required(0).asInt(), column.required(1).asLong())),
                fields.required(7)
                        .valueStream()
                        .map(key -> key.valueStream().map(JsonNode::asText).collect(Collectors.toSet()))
                        .toList(),
                fields.required(8).asText().equals("i"),
                fields.required(9).asBoolean(),
                (int) fields.required(10).asLong(),
                new Storage(
                        fields.required(11).asLong(),
                        fields.required(12).asBoolean() || fields.required(13).asBoolean(),
                        fields.required(13).asBoolean() || fields.required(14).asBoolean()),
                new NameVersion(
                        fields.required(15).asLong(), fields.required(16).asLong()));
    }

    private static <T> Map<String, T> parseObject(JsonNode object, Function<JsonNode, T> parser) {
        return object.propertyStream()
                .collect(Collectors.toMap(Map.Entry::getKey, property -> parser.apply(property.getValue())));
    }

    /** Returns whether the table {@code name}, or a partition with its root, has REPLICA IDENTITY USING INDEX. */
    boolean hasIndexIdentity(String name) {
        Table table = tablesByName.get(name);
        if (table == null || table.hasIndexIdentity || table.storage.fileNode != 0) {
            return table != null && table.hasIndexIdentity;
        }
        return tablesByName.values().stream()
                .anyMatch(other -> other.rootOid == table.rootOid && other.hasIndexIdentity);
    }

    /** Returns the numbers of the present columns of the table {@code name}. A partition has those of its root. */
    Map<String, Integer> mapColumnNumbers(String name) {
        Table table = tablesByName.get(name);
        return tablesByName.values().stream()
                .filter(root -> table != null && root.oid == table.rootOid)
                .flatMap(root -> root.columns.entrySet().stream())
                .filter(column -> column.getValue().xmin != 0)
                .collect(Collectors.toMap(Map.Entry::getKey, column -> column.getValue().number));
    }

    /** An earlier problem of the table {@code name} takes precedence. */
    CatalogReport withProblem(String name, String problem) {
        Map<String, String> problems = new TreeMap<>(problemsByName);
        problems.putIfAbsent(name, problem);
        return new CatalogReport(labelsByOid, tablesByName, problems);
    }

    boolean hasRenamedLabel(CatalogReport previous) {
        return previous.labelsByOid.entrySet().stream()
                .anyMatch(old ->
                        !labelsByOid.getOrDefault(old.getKey(), old.getValue()).equals(old.getValue()));
    }

    /** {@code labelLists} are those of Debezium's schemas, which join an enum's labels by commas without escaping. */
    boolean containsLabels(List<String> labelLists) {
        Set<String> parts = labelsByOid.values().stream()
                .flatMap(label -> Arrays.stream(label.split(",", -1)))
                .collect(Collectors.toSet());
        return labelLists.stream()
                .filter(labels -> !labels.isEmpty())
                .allMatch(labels -> parts.containsAll(Arrays.asList(labels.split(",", -1))));
    }
}
