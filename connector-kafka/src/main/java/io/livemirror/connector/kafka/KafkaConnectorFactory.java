package io.livemirror.connector.kafka;

import io.livemirror.connector.spi.ConnectorFactory;
import io.livemirror.connector.spi.ConnectorServices;
import io.livemirror.connector.spi.SourceConnector;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Registers {@code CREATE SOURCE ... FROM KAFKA}, and {@code source check} for Kafka URLs. */
public final class KafkaConnectorFactory implements ConnectorFactory {
    @Override
    public String getName() {
        return "kafka";
    }

    @Override
    public List<String> listUrlSchemes() {
        return List.of("kafka");
    }

    @Override
    public SourceConnector createConnector(ConnectorServices services) {
        return new KafkaConnector(services);
    }

    @Override
    public CheckReport checkDatabase(String url, Map<String, String> options) {
        return TopicChecker.checkTopics(KafkaCluster.parse(url), options, false);
    }

    @Override
    public boolean compareTables(
            String url, Map<String, String> options, Connection mirror, String sourceName, Consumer<String> results) {
        throw new LivemirrorException(
                SqlState.INVALID_PARAMETER_VALUE,
                "topics have no current rows; compare source \"" + sourceName
                        + "\" with its database's postgresql:// or mysql:// URL");
    }
}
