package io.livemirror.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * Links the runs of Debezium for MySQL. If a partition ends one run and starts the next with updates of one row, as the heartbeat's does,
 * the second must start from the first one's values. A restore or a gap breaks that, even if the GTIDs continue.
 */
final class RowLinks {
    /** An update that was the last change of its partition. {@code rowHash} covers its key and the names of its columns. */
    record Link(long runStartMillis, int rowHash, int valueHash) {
        static Link create(TopicRecord update, String imageName) {
            JsonNode image = update.payload().path(imageName);
            return new Link(
                    update.getRunStartMillis(),
                    31 * Arrays.hashCode(update.raw().key())
                            + update.getShape().columns().keySet().hashCode(),
                    image.toString().hashCode());
        }
    }

    private final Map<String, Link> savedLinks;
    private final Map<TopicPartition, TopicRecord> lastChanges = new HashMap<>();

    RowLinks(Map<String, Link> savedLinks) {
        this.savedLinks = savedLinks;
    }

    /** Returns the links by partition. */
    Map<String, Link> captureLinks() {
        Map<String, Link> links = new TreeMap<>(savedLinks);
        lastChanges.forEach((partition, change) ->
                links.compute(partition.toString(), (_, _) -> isUpdate(change) ? Link.create(change, "after") : null));
        return links;
    }

    void addChange(TopicRecord change) {
        lastChanges.put(change.getPartition(), change);
    }

    /** Returns whether {@code change}, the next one of its partition, starts a run there and contradicts the previous change. */
    boolean followsGap(TopicRecord change) {
        TopicRecord previous = lastChanges.get(change.getPartition());
        if (!isUpdate(change) || (previous != null && (!isUpdate(previous) || previous.hasSameRun(change)))) {
            return false;
        }
        Link expected =
                previous == null ? savedLinks.get(change.getPartition().toString()) : Link.create(previous, "after");
        return expected != null
                && expected.runStartMillis != change.getRunStartMillis()
                && contradictsLink(change, expected);
    }

    /** Returns whether {@code change}, the next one of its partition, contradicts the previous change of the same run there. */
    boolean followsDroppedUpdate(TopicRecord change) {
        TopicRecord previous = lastChanges.get(change.getPartition());
        Link expected = previous == null
                ? savedLinks.get(change.getPartition().toString())
                : isUpdate(previous) ? Link.create(previous, "after") : null;
        return expected != null
                && isUpdate(change)
                && expected.runStartMillis == change.getRunStartMillis()
                && contradictsLink(change, expected);
    }

    private static boolean contradictsLink(TopicRecord update, Link expected) {
        Link actual = Link.create(update, "before");
        return expected.rowHash == actual.rowHash && expected.valueHash != actual.valueHash && !hasPlaceholder(update);
    }

    /** With {@code binlog_row_image = NOBLOB}, an update lacks its old texts. */
    private static boolean hasPlaceholder(TopicRecord update) {
        return update.getShape().columns().values().stream().anyMatch(column -> {
            JsonNode value = update.payload().path("before").path(column.fieldName());
            return Placeholder.DEFAULT.matchesValue(value, column.type())
                    || Placeholder.RECOMMENDED.matchesValue(value, column.type());
        });
    }

    private static boolean isUpdate(TopicRecord change) {
        return change.getOperation().equals("u");
    }
}
