import module java.base;

import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Produces updates in Debezium's format for MySQL on a fixed schedule, in transactions of 4, and probes the mirror 200 times a second. The added
 * latency of a probe is the time since the broker acknowledged the oldest transaction that its snapshot lacks. See time-kafka.
 */
final class KafkaLag {
    private static final int ROW_COUNT = 200_000;
    private static final int TRANSACTION_CHANGE_COUNT = 4;
    private static final String KEY_PREFIX = "{\"schema\":{\"fields\":[{\"type\":\"int64\",\"field\":\"id\"}]},\"payload\":{\"id\":";
    private static final String FIELDS = Stream.of("id int64 BIGINT", "change_count int32 INT", "order_id int64 BIGINT", "hub_id int32 INT",
                    "status string TEXT", "tracking_code string TEXT", "weight_kg string NUMERIC", "updated_at string TIMESTAMP")
            .map(column -> """
                    {"field":"%s","type":"%s","optional":true,"parameters":{"__debezium.source.column.type":"%s",\
                    "__debezium.source.column.length":"7","__debezium.source.column.scale":"3"}""".formatted((Object[]) column.split(" "))
                    + (column.endsWith("TIMESTAMP") ? ",\"name\":\"io.debezium.time.ZonedTimestamp\"}" : "}"))
            .collect(Collectors.joining(","));
    private static final String VALUE_PREFIX = """
            {"schema":{"fields":[{"field":"before","fields":[%1$s]},{"field":"after","fields":[%1$s]}]},"payload":""".formatted(FIELDS);
    private static final String DEFINITION = """
            {"schema":{},"payload":{"source":{"name":"bench","snapshot":"true"},"ts_ms":%d,"ddl":"SET character_set_server=utf8mb4",\
            "tableChanges":[{"id":"\\"bench\\".\\"parcel\\"","table":{"primaryKeyColumnNames":["id"],"columns":[{"name":"id","typeName":"BIGINT"}]}}]}}""";
    private static final String NOTIFICATION = """
            {"schema":{},"payload":{"aggregate_type":"Initial Snapshot","type":"%s","timestamp":%d,"additional_data":{"connector_name":"bench",\
            "data_collections":"bench.parcel","scanned_collection":"bench.parcel","total_rows_scanned":"%d"}}}""";

    private final Random random = new Random(1);
    private final int[] changeCounts = new int[ROW_COUNT];
    private final byte[] runId = new UUID(System.currentTimeMillis() << 16, 0).toString().getBytes();
    private KafkaProducer<byte[], byte[]> producer;
    private long[] commitMicros;
    private AtomicLongArray arrivalMicros;

    /** Arguments: the broker's address, the mirror's SQL port, the changes per second, and the seconds of the warm-up and of the measurement. */
    void main(String[] arguments) throws Exception {
        double transactionRate = Double.parseDouble(arguments[2]) / TRANSACTION_CHANGE_COUNT;
        int warmUpSeconds = Integer.parseInt(arguments[3]);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
            admin.createTopics(List.of(new NewTopic("bench.transaction", 1, (short) 1), new NewTopic("bench.bench.parcel", 3, (short) 1)))
                    .all().get();
        }
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", arguments[0], "linger.ms", 1, "batch.size", 1 << 18, "compression.type", "lz4"),
                new ByteArraySerializer(), new ByteArraySerializer());
        sendNotifications("STARTED", "IN_PROGRESS");
        producer.send(new ProducerRecord<>("bench", DEFINITION.formatted(System.currentTimeMillis()).getBytes()));
        for (int id = 0; id < ROW_COUNT; id++) {
            sendRow(id, -1, 0);
        }
        sendNotifications("TABLE_SCAN_COMPLETED", "COMPLETED");
        producer.flush();
        Statement mirror = DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + arguments[1] + "/livemirror?user=livemirror")
                .createStatement();
        mirror.execute("CREATE SOURCE bench FROM KAFKA 'kafka://" + arguments[0] + "/bench?connect.url=none' WITH (accept_lossy_records = true)");
        long startMicros = readClockMicros();
        commitMicros = LongStream.range(0, (long) (transactionRate * (warmUpSeconds + Integer.parseInt(arguments[4]))))
                .map(index -> startMicros + (long) (index * 1e6 / transactionRate)).toArray();
        arrivalMicros = new AtomicLongArray(commitMicros.length + 1);
        Thread writer = Thread.ofPlatform().daemon().start(this::sendTransactions);
        // The first half of the warm-up is for the load.
        Thread.sleep(Duration.ofSeconds(warmUpSeconds / 2));
        List<Probe> probes = probeMirror(mirror);
        probes.removeIf(probe -> probe.sentMicros < startMicros + warmUpSeconds * 1_000_000L);
        writer.join();
        producer.close();
        printPercentiles("lag", probes.stream().mapToLong(probe -> probe.sentMicros - probe.snapshotMicros));
        printPercentiles("added_latency", probes.stream().filter(probe -> probe.transactionCount < commitMicros.length)
                .mapToLong(probe -> Math.max(0, probe.sentMicros - arrivalMicros.get(probe.transactionCount))));
    }

    private record Probe(long sentMicros, long snapshotMicros, int transactionCount) {}

    /** Every 20th probe also checks that its snapshot has exactly the changes up to its timestamp. */
    private List<Probe> probeMirror(Statement mirror) throws SQLException {
        List<Probe> probes = new ArrayList<>();
        for (long dueMicros = readClockMicros(); readClockMicros() < commitMicros[commitMicros.length - 1]; dueMicros += 5000) {
            LockSupport.parkNanos(1000 * (dueMicros - readClockMicros()));
            boolean isChecked = probes.size() % 20 == 0;
            long sentMicros = readClockMicros();
            ResultSet row = mirror.executeQuery("SELECT (extract(epoch FROM snapshot_timestamp()) * 1000000)::int8, sum(change_count) FROM parcel"
                    + (isChecked ? "" : " WHERE id = 1"));
            row.next();
            int transactionCount = Math.abs(Arrays.binarySearch(commitMicros, row.getLong(1)) + 1);
            if (isChecked && row.getLong(2) != (long) TRANSACTION_CHANGE_COUNT * transactionCount) {
                throw new IllegalStateException("a snapshot of %d transactions has %d changes".formatted(transactionCount, row.getLong(2)));
            }
            probes.add(new Probe(sentMicros, row.getLong(1), transactionCount));
        }
        return probes;
    }

    private void sendNotifications(String... types) {
        for (String type : types) {
            producer.send(new ProducerRecord<>("bench.notification", NOTIFICATION.formatted(type, System.currentTimeMillis(), ROW_COUNT).getBytes()));
        }
    }

    private void sendTransactions() {
        for (int index = 0; index < commitMicros.length; index++) {
            LockSupport.parkNanos(1000 * (commitMicros[index] - readClockMicros()));
            String boundary = "{\"schema\":{},\"payload\":{\"id\":\"a-b:" + (index + 1) + "\",\"ts_ms\":" + commitMicros[index] / 1000;
            sendRecord(new ProducerRecord<>("bench.transaction", (boundary + ",\"status\":\"BEGIN\"}}").getBytes()), index);
            for (int order = 1; order <= TRANSACTION_CHANGE_COUNT; order++) {
                int id = random.nextInt(ROW_COUNT);
                changeCounts[id]++;
                sendRow(id, index, order);
            }
            String end = boundary + ",\"status\":\"END\",\"event_count\":" + TRANSACTION_CHANGE_COUNT + "}}";
            sendRecord(new ProducerRecord<>("bench.transaction", end.getBytes()), index);
        }
    }

    /** {@code index} is the transaction's, or -1 for a row of the snapshot. */
    private void sendRow(int id, int index, int order) {
        long micros = index < 0 ? readClockMicros() : commitMicros[index];
        String times = "\"ts_ms\":" + micros / 1000 + ",\"ts_us\":" + micros + ",\"ts_ns\":" + micros * 1000;
        String value = VALUE_PREFIX + "{\"before\":null,\"after\":{\"id\":" + id + ",\"change_count\":" + changeCounts[id]
                + ",\"order_id\":" + id * 7919L + ",\"hub_id\":" + random.nextInt(500) + ",\"status\":\"status_" + random.nextInt(6)
                + "\",\"tracking_code\":\"LM" + Long.toHexString(id * 0x9E3779B97F4AL) + "\",\"weight_kg\":\"" + id % 30 + "." + id % 997
                + "\",\"updated_at\":\"" + Instant.EPOCH.plus(micros, ChronoUnit.MICROS)
                + "\"},\"source\":{\"version\":\"3.8.0.Final\",\"connector\":\"mysql\",\"name\":\"bench\"," + times
                + ",\"snapshot\":" + (index < 0 ? "\"true\"" : null) + ",\"db\":\"bench\",\"table\":\"parcel\",\"pos\":" + (index + 1)
                + "},\"transaction\":"
                + (index < 0 ? null : "{\"id\":\"a-b:" + (index + 1) + "\",\"total_order\":" + order + "}")
                + ",\"op\":\"" + (index < 0 ? "r" : "u") + "\"," + times + "}}";
        var record = new ProducerRecord<>("bench.bench.parcel", (KEY_PREFIX + id + "}}").getBytes(), value.getBytes());
        record.headers().add("__debezium.context.runId", runId);
        sendRecord(record, Math.max(index, 0));
    }

    private void sendRecord(ProducerRecord<byte[], byte[]> record, int index) {
        producer.send(record, (_, _) -> arrivalMicros.set(index, readClockMicros()));
    }

    private static long readClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    private static void printPercentiles(String name, LongStream micros) {
        long[] sorted = micros.sorted().toArray();
        IO.println("%s_ms p50=%.1f p99=%.1f max=%.1f of %d probes".formatted(
                name, sorted[sorted.length / 2] / 1e3, sorted[sorted.length * 99 / 100] / 1e3, sorted[sorted.length - 1] / 1e3, sorted.length));
    }
}
