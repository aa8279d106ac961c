package io.livemirror.connector.kafka;

import io.livemirror.catalog.SourceOrigin;
import io.livemirror.connector.runtime.RuntimeConnector;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.session.SourceDatabase;
import io.livemirror.connector.spi.ConnectorFactory;
import io.livemirror.connector.spi.ConnectorServices;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;

/** Serves the DDL of sources FROM KAFKA, and starts their followers. */
final class KafkaConnector extends RuntimeConnector {
    KafkaConnector(ConnectorServices services) {
        super(services);
    }

    @Override
    public List<String> listOptionNames() {
        return List.of(LossyRecords.OPTION);
    }

    /** It returns no table, because the follower creates each as its snapshot describes it. */
    @Override
    public List<TableSchema> checkSource(
            String sourceName, String url, Map<String, String> options, Consumer<String> warnings) {
        ConnectorFactory.CheckReport report = TopicChecker.checkTopics(KafkaCluster.parse(url), options, true);
        requireNoProblems(sourceName, report.problems());
        report.warnings().forEach(warnings);
        return List.of();
    }

    /** The follower compares the transaction at its saved offset. */
    @Override
    public void checkConnectionChange(int sourceId, SourceOrigin origin) {
        KafkaCluster cluster = getCluster(origin);
        try (KafkaConsumer<byte[], byte[]> consumer = cluster.openConsumer()) {
            cluster.listPartitions(consumer, cluster::isStreamTopic);
        } catch (KafkaException exception) {
            throw cluster.convertFailure(exception);
        }
    }

    @Override
    public void checkConcurrentReload() {
        throw new LivemirrorException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "Debezium sends no changes during a snapshot, so a Kafka source cannot reload concurrently; "
                        + Remedies.NEW_SNAPSHOT);
    }

    @Override
    protected SourceDatabase createDatabase(int sourceId, SourceOrigin origin) {
        return new KafkaDatabase(getCluster(origin));
    }

    @Override
    protected MappingStore createStore(int sourceId) {
        return new MappingStore(services.objectStore(), "kafka", sourceId, KafkaCheckpoint.class);
    }

    private KafkaCluster getCluster(SourceOrigin origin) {
        return KafkaCluster.parse(services.cipher().decryptUrl(origin.connectionUrl()));
    }
}
