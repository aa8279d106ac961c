package io.livemirror.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.connector.runtime.schema.Purge;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.SessionScope;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads comparable {@link RowSample}s from the mirrored tables and from a snapshot of MySQL, whose rows are usually in the order of their keys. */
final class RowSampler {
    private static final Logger LOGGER = LoggerFactory.getLogger(RowSampler.class);
    private static final Duration FETCH_TIMEOUT = Duration.ofMillis(20);
    private static final long MISSING_ROW_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_ROW_COUNT = 1000;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final ConnectorContext context;
    private final KafkaCluster cluster;
    private final SessionScope scope;

    RowSampler(ConnectorContext context, KafkaCluster cluster, SessionScope scope) {
        this.context = context;
        this.cluster = cluster;
        this.scope = scope;
    }

    /** Returns null if the source's rows of {@code table} cannot be read. */
    @Nullable
    RowSample sampleMirror(TableSchema table, List<Integer> columnIds) {
        scope.requireActive();
        LongStream.Builder hashes = LongStream.builder();
        long[] rowCount = new long[1];
        try {
            context.mirror()
                    .readRows(
                            table,
                            context.sourceName(),
                            "count(*)",
                            "",
                            SnapshotOptions.NO_MIN_TIMESTAMP,
                            (_, batch) -> rowCount[0] = ((LongVector) batch.columns()[0]).values()[0]);
            context.mirror()
                    .readRows(
                            table,
                            context.sourceName(),
                            formatColumnNames(columnIds),
                            "ORDER BY %s LIMIT %d".formatted(formatColumnNames(table.keyColumnIds()), MAX_ROW_COUNT),
                            SnapshotOptions.NO_MIN_TIMESTAMP,
                            (types, batch) -> {
                                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                                    hashes.add(hashRow(types, batch.columns(), rowIndex));
                                }
                            });
        } catch (LivemirrorException exception) {
            LOGGER.warn("Table {} cannot be sampled: SQLSTATE {}", table.formatName(), exception.getSqlState());
            return null;
        }
        return new RowSample(hashes.build(), rowCount[0]);
    }

    /** Scans the source's rows of {@code table} for {@code sortedHashes}, and returns those that it has, or null if it cannot be read. */
    @Nullable
    RowSample searchMirror(TableSchema table, List<Integer> columnIds, long[] sortedHashes) {
        Set<Long> foundHashes = new HashSet<>();
        long[] rowCount = new long[1];
        try {
            context.mirror()
                    .readRows(
                            table,
                            context.sourceName(),
                            formatColumnNames(columnIds),
                            "",
                            SnapshotOptions.NO_MIN_TIMESTAMP,
                            (types, batch) -> {
                                scope.requireActive();
                                rowCount[0] += batch.rowCount();
                                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                                    long hash = hashRow(types, batch.columns(), rowIndex);
                                    if (Arrays.binarySearch(sortedHashes, hash) >= 0) {
                                        foundHashes.add(hash);
                                    }
                                }
                            });
        } catch (LivemirrorException exception) {
            LOGGER.warn("Table {} cannot be searched: SQLSTATE {}", table.formatName(), exception.getSqlState());
            return null;
        }
        return new RowSample(foundHashes.stream().mapToLong(Long::longValue), rowCount[0]);
    }

    /**
     * Returns a sample of each table of {@code typesById}, by {@link RecordShape#formatId}. Each has the mirrored types of the sampled
     * columns, by name. The result omits a table whose rows do not arrive.
     */
    Map<String, RowSample> sampleSnapshot(SnapshotScan scan, Map<String, SequencedMap<String, DataType>> typesById) {
        Map<String, LongStream.Builder> hashesById = new HashMap<>();
        Map<String, Long> missingCountsById = new HashMap<>();
        for (String id : typesById.keySet()) {
            hashesById.put(id, LongStream.builder());
            missingCountsById.put(
                    id, Math.min(MAX_ROW_COUNT, scan.rowCountsById().getOrDefault(id, 0L)));
        }
        missingCountsById.values().removeIf(count -> count == 0);
        Map<TopicPartition, Integer> rowCounts = new HashMap<>();
        Predicate<TopicRecord> isLast = head -> head.shape() == null
                || !typesById.containsKey(head.getShape().formatId())
                || head.payload().path("ts_ms").asLong() > scan.endMillis()
                || rowCounts.getOrDefault(head.getPartition(), 0) == MAX_ROW_COUNT;
        try (KafkaConsumer<byte[], byte[]> consumer = cluster.openConsumer()) {
            PartitionQueues queues = new PartitionQueues(cluster, consumer, cluster::isChangeTopic);
            queues.seekToTime(scan.startMillis());
            BooleanSupplier isAtEnd = queues.createEndTest(isLast);
            long startNanos = System.nanoTime();
            while (!isAtEnd.getAsBoolean()
                    || (!missingCountsById.isEmpty() && System.nanoTime() - startNanos < MISSING_ROW_TIMEOUT_NANOS)) {
                scope.requireActive();
                queues.discoverPartitions();
                queues.fetchRecords(FETCH_TIMEOUT);
                for (PartitionQueues.PartitionQueue queue : queues.getTableQueues()) {
                    for (TopicRecord head = queue.peekRecord();
                            head != null && !isLast.test(head);
                            head = queue.peekRecord()) {
                        if (scan.containsRecord(head)) {
                            String id = head.getShape().formatId();
                            rowCounts.merge(head.getPartition(), 1, Integer::sum);
                            missingCountsById.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1);
                            Objects.requireNonNull(hashesById.get(id))
                                    .add(hashRow(head, Objects.requireNonNull(typesById.get(id))));
                        }
                        queue.removeRecord();
                    }
                }
            }
        }
        hashesById.keySet().removeAll(missingCountsById.keySet());
        return hashesById.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        entry -> new RowSample(
                                entry.getValue().build(), scan.rowCountsById().getOrDefault(entry.getKey(), 0L))));
    }

    private static long hashRow(List<DataType> types, ColumnVector[] columns, int rowIndex) {
        long hash = 0;
        for (int index = 0; index < types.size(); index++) {
            DataType type = types.get(index);
            hash = addValue(
                    hash,
                    type,
                    columns[index].isNull(rowIndex)
                            ? null
                            : new String(TextFormat.format(type, columns[index], rowIndex, ZoneOffset.UTC), UTF_8));
        }
        return hash;
    }

    private static long hashRow(TopicRecord row, SequencedMap<String, DataType> typesByName) {
        long hash = 0;
        try {
            for (Map.Entry<String, DataType> entry : typesByName.entrySet()) {
                DebeziumColumn column = row.getShape().columns().get(entry.getKey());
                JsonNode image = row.payload().path("after");
                hash = addValue(
                        hash,
                        entry.getValue(),
                        column == null || column.problem() != null || !image.hasNonNull(column.fieldName())
                                ? null
                                : column.formatter().apply(image.path(column.fieldName())));
            }
        } catch (LivemirrorException _) {
            // No mirrored row has such a value, and the load reports it.
            return 0;
        }
        return hash;
    }

    /** It hashes the stored value, because Debezium and the mirror can format that differently. */
    private static long addValue(long hash, DataType type, @Nullable String text) {
        long value = text == null
                ? Long.MIN_VALUE
                : type.getPhysicalType() == PhysicalType.LONG
                        ? TextFormat.parseLong(type, text, ZoneOffset.UTC)
                        : Arrays.hashCode(TextFormat.parseBytes(type, text, ZoneOffset.UTC));
        return Long.rotateLeft((hash + value + 1) * HASH_MULTIPLIER, Integer.SIZE);
    }

    private static String formatColumnNames(List<Integer> columnIds) {
        return columnIds.stream().map(Purge::formatColumnName).collect(Collectors.joining(", "));
    }
}
