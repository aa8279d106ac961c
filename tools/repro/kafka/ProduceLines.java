import module java.base;

import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends each input line "topic, key, value", separated by tabs, as one run of Debezium. It prints a line once the broker has it. */
void main(String[] arguments) throws Exception {
    byte[] runId = new UUID(System.currentTimeMillis() << 16, 0).toString().getBytes();
    try (var producer = new KafkaProducer<>(Map.of("bootstrap.servers", arguments[0]), new StringSerializer(), new StringSerializer())) {
        for (String line = IO.readln(); line != null; line = IO.readln()) {
            String[] fields = line.split("\t");
            var record = new ProducerRecord<>(fields[0], fields[1], fields[2]);
            record.headers().add("__debezium.context.runId", runId);
            IO.println(producer.send(record).get());
        }
    }
}
