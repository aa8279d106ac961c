package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.connector.runtime.schema.Purge;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.vector.LongVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The heartbeat's checksums of a table's altered numeric columns. Only the values tell {@code integer} to {@code bigint} from the same
 * statement with USING. It has all columns if a key column was altered, or if the table can have been unlogged.
 *
 * @param keyNames the columns of the primary key, which are hashed with each value
 */
record ColumnChecksums(List<String> keyNames, Map<String, Long> sumsByName) {
    static final ColumnChecksums NONE = new ColumnChecksums(List.of(), Map.of());

    private static final Logger LOGGER = LoggerFactory.getLogger(ColumnChecksums.class);

    static ColumnChecksums parse(JsonNode keyNames, JsonNode sums) {
        return new ColumnChecksums(
                keyNames.valueStream().map(JsonNode::asText).toList(),
                sums.propertyStream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, sum -> sum.getValue().asLong())));
    }

    /** The mirrored table keeps a renamed column's name until its next record. {@code presentNames} is by that name. */
    ColumnChecksums withMirroredNames(Map<String, String> presentNames) {
        Map<String, Long> sums = new HashMap<>(sumsByName);
        presentNames.forEach((name, presentName) -> sums.computeIfAbsent(name, _ -> sumsByName.get(presentName)));
        return new ColumnChecksums(keyNames, sums);
    }

    /** Returns the columns whose mirrored rows have these checksums now. No transaction may be open. */
    Set<String> listEqualNames(ConnectorContext context, FollowedTables tables, FollowedTable table) {
        Map<String, String> sqlByName = new HashMap<>();
        table.getMapping()
                .listFilledColumns(table.getSchema())
                .forEach(column -> sqlByName.put(
                        column.name(), Purge.formatColumnName(table.getMapping().findFilledColumnId(column.number()))));
        List<String> names =
                sumsByName.keySet().stream().filter(sqlByName::containsKey).toList();
        if (names.isEmpty()
                || !sqlByName.keySet().containsAll(keyNames)
                || !table.getMapping().isLoaded()
                || !tables.exposeChanges(table)) {
            return Set.of();
        }
        tables.log.flushAndWait();
        String keySql = keyNames.stream().map(sqlByName::get).collect(Collectors.joining(", "));
        // The heartbeat's query in docs/kafka.md has the same expression.
        String items = names.stream()
                .map(name -> "('x' || left(md5(concat_ws(',', %s, %s)), 8))::bit(32)::int::bigint"
                        .formatted(keySql, sqlByName.get(name)))
                .collect(Collectors.joining(", "));
        long[] sums = new long[names.size()];
        try {
            // An aggregate of a large table would exceed the reader's timeout for a batch.
            context.mirror()
                    .readRows(
                            table.getSchema(),
                            context.sourceName(),
                            items,
                            "",
                            tables.getHeartbeatMicros(),
                            (_, batch) -> {
                                for (int index = 0; index < sums.length; index++) {
                                    long[] hashes = ((LongVector) batch.columns()[index]).values();
                                    for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                                        sums[index] += hashes[rowIndex];
                                    }
                                }
                            });
        } catch (LivemirrorException exception) {
            LOGGER.warn(
                    "The checksums of table {} cannot be read: {}",
                    table.getSchema().formatName(),
                    exception.getMessage());
            return Set.of();
        }
        return IntStream.range(0, sums.length)
                .filter(index -> Long.valueOf(sums[index]).equals(sumsByName.get(names.get(index))))
                .mapToObj(names::get)
                .collect(Collectors.toSet());
    }
}
