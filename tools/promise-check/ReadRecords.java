import module java.base;

import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** The arguments are a broker, a topic prefix, a start time and a text. Prints [key, value, header names] of each record with that text. */
void main(String[] arguments) {
    try (var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", arguments[0]), new StringDeserializer(), new StringDeserializer())) {
        var startTimes = new HashMap<TopicPartition, Long>();
        consumer.listTopics().values().stream().flatMap(List::stream).filter(info -> info.topic().startsWith(arguments[1] + "."))
                .forEach(info -> startTimes.put(new TopicPartition(info.topic(), info.partition()), Long.parseLong(arguments[2])));
        var endOffsets = consumer.endOffsets(startTimes.keySet());
        consumer.offsetsForTimes(startTimes).forEach((partition, start) -> {
            consumer.assign(List.of(partition));
            consumer.seek(partition, start == null ? endOffsets.get(partition) : start.offset());
            while (consumer.position(partition) < endOffsets.get(partition)) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    if (record.value() != null && record.value().contains(arguments[3])) {
                        var headerNames = Stream.of(record.headers().toArray()).map(header -> '"' + header.key() + '"').toList();
                        IO.println(Arrays.asList(record.key(), record.value(), headerNames));
                    }
                }
            }
        });
    }
}
