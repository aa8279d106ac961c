import io.livemirror.client.ClientOptions;
import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.protocol.change.ChangeRow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;

/**
 * Sends 40% inserts, 45% updates and 15% deletes to table measured from one source. Every second it prints its counts of changes
 * and of live rows, the last time after they are saved. Arguments: servers, schema file, text file, changes per second, seconds.
 */
public final class SchemaSender {
    private static final int BATCHES_PER_SECOND = 125;
    private static final int TRANSACTION_CHANGE_COUNT = 4;

    private record Column(boolean isUpdated, List<Function<SplittableRandom, Object>> parts) {
        String createValue(SplittableRandom random) {
            StringBuilder value = new StringBuilder();
            parts.forEach(part -> value.append(part.apply(random)));
            return value.toString();
        }
    }

    public static void main(String[] arguments) throws Exception {
        String prose = Files.readString(Path.of(arguments[2]));
        List<Column> columns = Files.readAllLines(Path.of(arguments[1])).stream().map(line -> parseColumn(line, prose)).toList();
        IngestClient client = new IngestClient(ClientOptions.forServers(List.of(arguments[0].split(","))));
        SourceWriter writer = client.openSource("measured");
        ChangeRow row = new ChangeRow(client.getTable("measured"));
        SplittableRandom random = new SplittableRandom(-1);
        long rate = Long.parseLong(arguments[3]);
        long batchCount = BATCHES_PER_SECOND * Long.parseLong(arguments[4]);
        long startMicros = System.currentTimeMillis() * 1000;
        long firstKey = 0, endKey = 0, changeCount = 0;
        for (long batch = 1; batch <= batchCount; batch++) {
            long batchMicros = startMicros + batch * 1_000_000 / BATCHES_PER_SECOND;
            Thread.sleep(Math.max(0, batchMicros / 1000 - System.currentTimeMillis()));
            for (; changeCount < batch * rate / BATCHES_PER_SECOND; changeCount += TRANSACTION_CHANGE_COUNT) {
                writer.beginTransaction(1 + changeCount / TRANSACTION_CHANGE_COUNT, batchMicros);
                for (int index = 0; index < TRANSACTION_CHANGE_COUNT; index++) {
                    int percent = firstKey == endKey ? 0 : random.nextInt(100);
                    boolean isInsert = percent < 40, isDelete = percent >= 85;
                    long key = isInsert ? endKey++ : isDelete ? firstKey++ : random.nextLong(firstKey, endKey);
                    row.clear();
                    row.setText(0, columns.getFirst().createValue(new SplittableRandom(key)));
                    for (int column = 1; column < columns.size() && !isDelete; column++) {
                        if (isInsert || columns.get(column).isUpdated) {
                            row.setText(column, columns.get(column).createValue(random));
                        }
                    }
                    if (isInsert) {
                        writer.insert(row);
                    } else if (isDelete) {
                        writer.delete(row);
                    } else {
                        writer.update(row, row);
                    }
                }
                writer.commit();
            }
            writer.heartbeat(batchMicros);
            if (batch == batchCount) {
                writer.awaitSaved(Duration.ofSeconds(60));
            }
            if (batch % BATCHES_PER_SECOND == 0) {
                System.out.println(changeCount + " " + (endKey - firstKey));
            }
        }
        client.close();
    }

    private static Column parseColumn(String line, String prose) {
        String[] fields = line.split("\t");
        String[] texts = fields[2].split("[<>]");
        List<Function<SplittableRandom, Object>> parts = new ArrayList<>();
        for (int index = 0; index < texts.length; index++) {
            String text = texts[index];
            parts.add(index % 2 == 0 ? _ -> text : parsePlaceholder(text.split(" "), prose));
        }
        return new Column(fields[1].equals("updated"), parts);
    }

    private static Function<SplittableRandom, Object> parsePlaceholder(String[] words, String prose) {
        return switch (words[0]) {
            case "number" -> random -> random.nextLong(Long.parseLong(words[1]));
            case "choice" -> random -> words[1 + random.nextInt(words.length - 1)];
            case "hex" -> random -> HexFormat.of().toHexDigits(random.nextLong(), Integer.parseInt(words[1]));
            case "uuid" -> random -> new UUID(random.nextLong(), random.nextLong());
            case "now" -> _ -> Instant.now();
            case "prose" -> random -> {
                int length = random.nextInt(1000) == 0 ? 20_000 : random.nextInt(2 * Integer.parseInt(words[1]));
                int start = random.nextInt(prose.length() - length);
                return prose.substring(start, start + length);
            };
            default -> throw new IllegalArgumentException("placeholder=" + words[0] + " is unknown");
        };
    }
}
