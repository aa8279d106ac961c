import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.protocol.change.ChangeRow;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Arguments: the ingest addresses, a seed and seconds. Each transaction stores its sequence and a checksum of item in total. */
public final class RandomWriter {
    private static final int KEY_COUNT = 60;

    public static void main(String[] arguments) throws Exception {
        Random random = new Random(Long.parseLong(arguments[1]));
        long deadlineMillis = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[2]);
        TreeMap<Long, Map<Long, Long>> statesBySequence = new TreeMap<>(Map.of(0L, Map.of()));
        try (IngestClient client = IngestClient.connect(List.of(arguments[0].split(",")))) {
            SourceWriter writer = client.openSource("shard");
            ChangeRow item = new ChangeRow(client.getTable("item"));
            ChangeRow total = new ChangeRow(client.getTable("total"));
            while (System.currentTimeMillis() < deadlineMillis) {
                long sequence = statesBySequence.lastKey() + 1;
                Map<Long, Long> amounts = new HashMap<>(statesBySequence.get(sequence - 1));
                if (sequence > 1 && random.nextInt(15) == 0) {
                    redeliverTransaction(writer, item, Math.max(1, sequence - 1 - random.nextInt(3)), random);
                }
                writer.beginTransaction(sequence, System.currentTimeMillis() * 1000);
                for (int changeCount = random.nextInt(8); changeCount > 0; changeCount--) {
                    addChange(writer, item, amounts, random);
                }
                total.setLong(0, sequence);
                total.setLong(1, amounts.entrySet().stream().mapToLong(entry -> entry.getKey() * entry.getValue()).sum());
                writer.insert(total);
                int action = random.nextInt(40);
                if (action >= 9) {
                    writer.commit();
                    statesBySequence.put(sequence, amounts);
                } else if (action > 0) {
                    writer.rollback();
                }
                if (action == 0 || action == 9) {
                    long savedSequence = writer.getSavedSequence();
                    writer = writer.reopenSource();
                    if (writer.getSavedSequence() < savedSequence || writer.getSavedSequence() > statesBySequence.lastKey()) {
                        throw new AssertionError("savedSequence=" + savedSequence + " became " + writer.getSavedSequence());
                    }
                    statesBySequence.tailMap(writer.getSavedSequence(), false).clear();
                } else if (random.nextInt(3) == 0) {
                    writer.heartbeat(System.currentTimeMillis() * 1000 - 1);
                }
                statesBySequence.headMap(writer.getSavedSequence()).clear();
            }
            writer.heartbeat(System.currentTimeMillis() * 1000 + 1000);
            writer.awaitSaved(Duration.ofSeconds(60));
            System.out.println(statesBySequence.lastKey() + " " + writer.getWatermark());
        }
    }

    /** The cluster must skip it, so it has other changes than the original. */
    private static void redeliverTransaction(SourceWriter writer, ChangeRow item, long sequence, Random random) {
        writer.beginTransaction(sequence, 1);
        addChange(writer, item, new HashMap<>(), random);
        addChange(writer, item, new HashMap<>(), random);
        writer.commit();
    }

    private static void addChange(SourceWriter writer, ChangeRow item, Map<Long, Long> amounts, Random random) {
        long id = 1 + random.nextInt(KEY_COUNT);
        long amount = random.nextInt(1_000_000);
        byte[] payload = new byte[random.nextInt(random.nextInt(60) == 0 ? 1_500_000 : 50)];
        random.nextBytes(payload);
        item.setLong(0, id);
        item.setLong(1, amount);
        item.setBytes(2, payload);
        if (random.nextInt(200) == 0) {
            writer.truncate(item.getSchema());
            amounts.clear();
        } else if (amounts.put(id, amount) == null) {
            writer.insert(item);
        } else if (random.nextBoolean()) {
            writer.update(item);
        } else {
            writer.delete(item);
            amounts.remove(id);
        }
        if (random.nextInt(15) == 0) {
            writer.flush();
        }
    }
}
