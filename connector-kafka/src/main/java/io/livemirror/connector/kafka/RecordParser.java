package io.livemirror.connector.kafka;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Parses the records of one partition. Most of a value is its schema, which is skipped while it stays the same. */
final class RecordParser {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final KafkaCluster cluster;
    private byte[] schemaPrefix = new byte[0];
    private byte[] keyPrefix = new byte[0];
    private @Nullable RecordShape shape;

    RecordParser(KafkaCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns null for a tombstone, and for a record of a connector whose prefix only starts with this one's. */
    @Nullable
    TopicRecord parseRecord(ConsumerRecord<byte[], byte[]> raw) {
        byte[] value = raw.value();
        if (value == null) {
            return null;
        }
        try {
            boolean isChange =
                    !raw.topic().equals(cluster.getTransactionPartition().topic());
            if (!startsWith(value, schemaPrefix)
                    || (isChange && (raw.key() == null ? keyPrefix.length > 0 : !startsWith(raw.key(), keyPrefix)))) {
                JsonNode root = MAPPER.readTree(value);
                byte[] valuePrefix = readPrefix(value);
                byte[] nextKeyPrefix = isChange && raw.key() != null ? readPrefix(raw.key()) : new byte[0];
                shape = isChange
                        ? RecordShape.parse(
                                root.path("schema"),
                                root.path("payload").path("source"),
                                raw.key() == null
                                        ? MissingNode.getInstance()
                                        : MAPPER.readTree(raw.key()).path("schema"))
                        : null;
                schemaPrefix = valuePrefix;
                keyPrefix = nextKeyPrefix;
            }
            JsonNode payload = MAPPER.readTree(value, schemaPrefix.length, value.length - schemaPrefix.length);
            if (payload.path("op").asText().equals("m") && !payload.hasNonNull("transaction")) {
                return null;
            }
            if (shape != null && !shape.describesTable(payload.path("source"))) {
                schemaPrefix = new byte[0];
                return parseRecord(raw);
            }
            return isChange
                            && !payload.path("source")
                                    .path("name")
                                    .asText()
                                    .equals(cluster.url().path())
                    ? null
                    : new TopicRecord(raw, payload, shape);
        } catch (IOException _) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "offset %d of topic %s is not Debezium's JSON; set key.converter and value.converter to JsonConverter with schemas.enable=true, and use no transforms"
                            .formatted(raw.offset(), raw.topic()));
        }
    }

    private static boolean startsWith(byte[] json, byte[] prefix) {
        return prefix.length > 0
                && json.length > prefix.length
                && Arrays.equals(json, 0, prefix.length, prefix, 0, prefix.length);
    }

    /** Returns the text before the payload of an object that has a schema and then a payload. */
    private static byte[] readPrefix(byte[] json) throws IOException {
        try (JsonParser parser = MAPPER.createParser(json)) {
            parser.nextToken();
            boolean hasSchema = "schema".equals(parser.nextFieldName());
            parser.nextToken();
            if (!hasSchema || !"payload".equals(parser.skipChildren().nextFieldName())) {
                throw new IOException("the value has no schema");
            }
            parser.nextToken();
            return Arrays.copyOf(json, (int) parser.currentTokenLocation().getByteOffset());
        }
    }
}
