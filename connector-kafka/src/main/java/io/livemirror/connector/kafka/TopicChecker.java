package io.livemirror.connector.kafka;

import io.livemirror.connector.kafka.LossyRecords.Database;
import io.livemirror.connector.spi.ConnectorFactory;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.ddl.ExcludedTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Serves {@code source check}. It reads Debezium's configuration, and the topics' settings and last records. */
final class TopicChecker {
    /** A partition's last record can be a tombstone or a transaction marker. */
    private static final int SAMPLE_RECORD_COUNT = 3;

    private static final Duration FETCH_TIMEOUT = Duration.ofMillis(100);
    private static final int MAX_FETCH_COUNT = 150;
    private static final long MAX_IDLE_MILLIS = 10_000;

    /** The columns that {@link MysqlTracker}, {@link BinlogSettings} and {@link AcknowledgmentReader} read. */
    private static final List<String> MYSQL_HEARTBEAT_COLUMN_NAMES =
            List.of("livemirror_binlog", "livemirror_time_zone", "livemirror_gtids", "livemirror_ddl_settings");

    private TopicChecker() {}

    /** The {@link LossyRecords} that {@code options} do not accept are a problem if {@code requiresAcceptance}, and otherwise a warning. */
    static ConnectorFactory.CheckReport checkTopics(
            KafkaCluster cluster, Map<String, String> options, boolean requiresAcceptance) {
        boolean acceptsLossyRecords = LossyRecords.isAccepted(options);
        List<Database> databases = List.of(Database.values());
        Set<String> excludedNames = ExcludedTables.parseNames(options);
        Set<String> tableNames = new HashSet<>();
        Set<String> problems = new TreeSet<>();
        List<String> warnings = new ArrayList<>();
        try {
            DebeziumSettings settings = cluster.fetchSettings();
            problems.addAll(settings.listProblems());
            if (!settings.isVerified()) {
                warnings.add(
                        "with connect.url=none, the mirror assumes that Debezium has the settings of docs/kafka.md");
            } else {
                databases = List.of(settings.isMysql() ? Database.MYSQL : Database.POSTGRES);
            }
        } catch (LivemirrorException exception) {
            problems.add(exception.getMessage());
        }
        try (KafkaConsumer<byte[], byte[]> consumer = cluster.openConsumer()) {
            Collection<TopicRecord> samples = readLastRecords(cluster, consumer);
            if (samples.stream()
                            .anyMatch(sample ->
                                    sample.shape() != null && !sample.shape().isMysql())
                    && samples.stream().noneMatch(Heartbeat::isHeartbeat)) {
                warnings.add("the topics do not end with a heartbeat message, without which a load cannot finish; "
                        + Remedies.HEARTBEAT);
            }
            if (lacksMysqlHeartbeat(samples)) {
                warnings.add(
                        "no table has records with the columns %s, which the source needs; set up MySQL's heartbeat of docs/kafka.md"
                                .formatted(String.join(", ", MYSQL_HEARTBEAT_COLUMN_NAMES)));
            }
            for (TopicRecord sample : samples) {
                if (sample.isMessage() || sample.isSchemaChange()) {
                    continue;
                }
                if (sample.shape() != null) {
                    databases = List.of(sample.shape().isMysql() ? Database.MYSQL : Database.POSTGRES);
                }
                if (sample.shape() != null
                        && !excludedNames.contains(sample.shape().formatName())) {
                    tableNames.add(sample.shape().formatName());
                    problems.addAll(sample.shape().listColumnProblems());
                    if (sample.shape().problem() != null) {
                        problems.add("table " + sample.shape().formatName() + " "
                                + sample.shape().problem());
                    }
                }
                if (!sample.isSnapshotRow()
                        && sample.parseCommitId().millis() < System.currentTimeMillis() - MAX_IDLE_MILLIS
                        && sample.shape() == null) {
                    warnings.add(
                            "the last transaction is over 10 s old, and the cluster's snapshot advances only with transactions; set up the heartbeat of docs/kafka.md");
                }
            }
            Set<String> topics =
                    new HashSet<>(Set.of(cluster.getTransactionPartition().topic()));
            samples.stream()
                    .filter(sample -> sample.shape() == null
                            || !excludedNames.contains(sample.shape().formatName()))
                    .forEach(sample -> topics.add(sample.raw().topic()));
            for (String topic : cluster.listCompactedTopics(topics)) {
                problems.add("topic %s is compacted, which removes parts of transactions; set its cleanup.policy=delete"
                        .formatted(topic));
            }
        } catch (LivemirrorException exception) {
            problems.add(exception.getMessage());
        } catch (KafkaException exception) {
            throw cluster.convertFailure(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new LivemirrorException(SqlState.QUERY_CANCELED, "the check was interrupted", exception);
        }
        List<String> allProblems = new ArrayList<>(problems);
        if (!acceptsLossyRecords) {
            (requiresAcceptance ? allProblems : warnings).add(LossyRecords.describeCases(databases));
        }
        return new ConnectorFactory.CheckReport(tableNames.size(), allProblems, warnings);
    }

    private static boolean lacksMysqlHeartbeat(Collection<TopicRecord> samples) {
        List<RecordShape> shapes = samples.stream()
                .flatMap(sample -> Stream.ofNullable(sample.shape()))
                .filter(RecordShape::isMysql)
                .toList();
        return !shapes.isEmpty()
                && shapes.stream()
                        .noneMatch(shape -> shape.columns().keySet().containsAll(MYSQL_HEARTBEAT_COLUMN_NAMES));
    }

    /** Returns the newest record of each topic, other than a truncation. */
    private static Collection<TopicRecord> readLastRecords(
            KafkaCluster cluster, KafkaConsumer<byte[], byte[]> consumer) {
        Set<TopicPartition> partitions = cluster.listPartitions(consumer, cluster::isStreamTopic);
        Map<TopicPartition, Long> firstOffsets = consumer.beginningOffsets(partitions);
        Map<TopicPartition, Long> endOffsets = new HashMap<>(consumer.endOffsets(partitions));
        consumer.assign(partitions);
        endOffsets.forEach((partition, end) -> consumer.seek(
                partition, Math.max(firstOffsets.getOrDefault(partition, 0L), end - SAMPLE_RECORD_COUNT)));
        Map<String, ConsumerRecord<byte[], byte[]>> newestByTopic = new TreeMap<>();
        for (int fetchCount = 0; !endOffsets.isEmpty() && fetchCount < MAX_FETCH_COUNT; fetchCount++) {
            for (ConsumerRecord<byte[], byte[]> raw : consumer.poll(FETCH_TIMEOUT)) {
                if (raw.value() != null) {
                    newestByTopic.merge(
                            raw.topic(), raw, (old, next) -> next.timestamp() >= old.timestamp() ? next : old);
                }
            }
            endOffsets.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
        }
        return newestByTopic.values().stream()
                .flatMap(raw -> Stream.ofNullable(new RecordParser(cluster).parseRecord(raw)))
                .filter(sample -> !sample.getOperation().equals("t"))
                .toList();
    }
}
