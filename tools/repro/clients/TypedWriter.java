import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.PhysicalType;
import io.livemirror.core.type.TextFormat;
import io.livemirror.protocol.change.ChangeRow;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Sends transactions whose values have a new random distribution each, and compares every stored value with a model. Arguments: the
 * ingest addresses, the JDBC URL, a source name that is also the prefix of four tables, a seed and seconds. Column 0 is the key.
 */
public final class TypedWriter {
    private static final int MAX_ROW_COUNT = 4000;

    private static Random random;
    private static long commitMicros;

    private record Table(TableSchema schema, List<String> keys, Map<String, String[]> rows) {
        DataType getType(int columnIndex) {
            return schema.columns().get(columnIndex).type();
        }
    }

    public static void main(String[] arguments) throws Exception {
        String source = arguments[2];
        random = new Random(Long.parseLong(arguments[3]));
        long deadlineMillis = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[4]);
        long sequence = 0;
        long valueCount = 0;
        try (IngestClient client = IngestClient.connect(List.of(arguments[0].split(",")))) {
            SourceWriter writer = client.openSource(source);
            ChangeRow marker = new ChangeRow(client.getTable(source + "_sequence"));
            List<Table> tables = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                tables.add(new Table(client.getTable(source + "_" + index), new ArrayList<>(), new HashMap<>()));
            }
            System.out.println("ready");
            while (System.currentTimeMillis() < deadlineMillis) {
                for (int count = 0; count < 12; count++) {
                    commitMicros = Math.max(commitMicros + 2, System.currentTimeMillis() * 1000);
                    // The cluster raises a timestamp that is too low, which must not change the values.
                    writer.beginTransaction(++sequence, commitMicros - (random.nextInt(4) == 0 ? 5_000_000 : 0));
                    int maxChangeCount = chooseValue(2, 12, 100, 3000);
                    tables.forEach(table -> sendChanges(writer, table, random.nextInt(maxChangeCount)));
                    marker.setLong(0, sequence);
                    writer.insert(marker);
                    writer.commit();
                    if (random.nextBoolean()) {
                        writer.flush();
                    }
                }
                writer.heartbeat(commitMicros + 1);
                writer.awaitSaved(Duration.ofSeconds(60));
                valueCount += compareTables(arguments[1], source, tables, sequence, writer);
            }
        }
        System.out.println("source=" + source + " sequence=" + sequence + " value_count=" + valueCount);
    }

    private static void sendChanges(SourceWriter writer, Table table, int changeCount) {
        List<Supplier<String>> generators = table.schema.columns().stream().map(column -> createGenerator(column.type())).toList();
        int[] nullPercents = generators.stream().mapToInt(_ -> chooseValue(0, 0, 0, 5, 50, 100)).toArray();
        int omittedPercent = chooseValue(0, 20, 90, 100);
        int insertPercent = chooseValue(0, 30, 60, 100);
        ChangeRow row = new ChangeRow(table.schema);
        ChangeRow oldKey = new ChangeRow(table.schema);
        for (int change = 0; change < changeCount; change++) {
            if (random.nextInt(20_000) == 0) {
                writer.truncate(table.schema);
                table.keys.clear();
                table.rows.clear();
            }
            String newKey = generators.getFirst().get();
            boolean isFree = !table.rows.containsKey(normalizeValue(table.getType(0), newKey));
            boolean isInsert = isFree
                    && (table.keys.isEmpty() || (table.keys.size() < MAX_ROW_COUNT && random.nextInt(100) < insertPercent));
            String[] values = new String[generators.size()];
            if (!isInsert) {
                values = table.rows.remove(table.keys.remove(random.nextInt(table.keys.size())));
                oldKey.setText(0, values[0]);
                if (random.nextInt(4) == 0) {
                    writer.delete(oldKey);
                    continue;
                }
            }
            boolean hasNewKey = isInsert || (isFree && random.nextInt(8) == 0);
            values[0] = hasNewKey ? newKey : values[0];
            row.clear();
            row.setText(0, values[0]);
            for (int index = 1; index < values.length; index++) {
                if (random.nextInt(100) >= (isInsert ? omittedPercent / 10 : omittedPercent)) {
                    values[index] = random.nextInt(100) < nullPercents[index] ? null : generators.get(index).get();
                    if (values[index] == null) {
                        row.setNull(index);
                    } else {
                        row.setText(index, values[index]);
                    }
                }
            }
            if (isInsert) {
                writer.insert(row);
            } else if (hasNewKey) {
                writer.update(oldKey, row);
            } else {
                writer.update(row);
            }
            table.keys.add(normalizeValue(table.getType(0), values[0]));
            table.rows.put(table.keys.getLast(), values);
        }
    }

    private static Supplier<String> createGenerator(DataType type) {
        long base = random.nextLong() >> random.nextInt(64);
        long factor = chooseValue(0, 1, 1, 48, 1000);
        int shift = random.nextInt(64);
        LongSupplier longs = () -> base + factor * (random.nextLong() >> shift);
        int scale = chooseValue(-1, 0, 2, 4, 18, 19, 30);
        int alphabetSize = chooseValue(1, 2, 10, 33, 64, 65, 90, 2000);
        int length = chooseValue(0, 1, 5, 8, 16, 17, 56, 64, 300);
        int lengthRange = chooseValue(1, 1, 2, 40);
        int distinctCount = chooseValue(2, 255, 256, Integer.MAX_VALUE, Integer.MAX_VALUE);
        String prefix = "préfix-of-a-value".substring(0, chooseValue(0, 0, 3, 7, 16));
        Supplier<String> texts = () -> {
            Random seeded = new Random(base + 1_000_003L * random.nextInt(distinctCount));
            StringBuilder text = new StringBuilder(prefix);
            for (int count = length + seeded.nextInt(lengthRange); count > 0; count--) {
                text.appendCodePoint('!' + (seeded.nextInt(alphabetSize) >> seeded.nextInt(1 + shift % 4 * 3)));
            }
            return text.toString();
        };
        return switch (type.kind()) {
            case BOOLEAN -> () -> longs.getAsLong() % 2 == 0 ? "t" : "f";
            case SMALLINT -> () -> Short.toString((short) longs.getAsLong());
            case INTEGER -> () -> Integer.toString((int) longs.getAsLong());
            case BIGINT -> () -> Long.toString(longs.getAsLong());
            case REAL -> () -> Float.toString(Float.intBitsToFloat((int) longs.getAsLong()));
            case DOUBLE -> () -> Double.toString(Double.longBitsToDouble(longs.getAsLong()));
            case UUID -> () -> new UUID(longs.getAsLong(), longs.getAsLong()).toString();
            case NUMERIC -> () -> type.precision() > 0
                    ? BigDecimal.valueOf(longs.getAsLong(), type.scale()).toPlainString()
                    : scale < 0 && random.nextInt(20) == 0
                            ? "NaN"
                            : BigDecimal.valueOf(longs.getAsLong(), scale < 0 ? random.nextInt(3) : scale).toPlainString();
            case TIMESTAMPTZ -> () -> scale < 0 && random.nextInt(9) == 0
                    ? (random.nextBoolean() ? "infinity" : "-infinity")
                    : Instant.EPOCH.plus(commitMicros + longs.getAsLong() % (1L << 50), ChronoUnit.MICROS).toString();
            case BYTEA -> () -> "\\x" + HexFormat.of().toHexDigits(longs.getAsLong()).repeat(random.nextInt(5000) == 0 ? 9000 : length % 7);
            default -> texts;
        };
    }

    private static int chooseValue(int... values) {
        return values[random.nextInt(values.length)];
    }

    private static String normalizeValue(DataType type, String text) {
        if (text == null) {
            return "null";
        }
        return type.getPhysicalType() == PhysicalType.LONG
                ? Long.toString(TextFormat.parseLong(type, text, ZoneOffset.UTC))
                : HexFormat.of().formatHex(TextFormat.parseBytes(type, text, ZoneOffset.UTC));
    }

    /** Waits until a snapshot has {@code sequence}, and returns the number of compared values. */
    private static long compareTables(String url, String source, List<Table> tables, long sequence, SourceWriter writer) throws Exception {
        SQLException lastError = null;
        for (long deadlineMillis = System.currentTimeMillis() + 90_000; System.currentTimeMillis() < deadlineMillis; Thread.sleep(100)) {
            commitMicros = Math.max(commitMicros + 2, System.currentTimeMillis() * 1000);
            writer.heartbeat(commitMicros);
            try (Connection connection = DriverManager.getConnection(url)) {
                connection.setAutoCommit(false);
                connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
                ResultSet count = connection.createStatement().executeQuery("SELECT count(*) FROM " + source + "_sequence");
                if (count.next() && count.getLong(1) == sequence) {
                    long valueCount = 0;
                    for (Table table : tables) {
                        valueCount += compareRows(table, connection.createStatement().executeQuery("TABLE " + table.schema.name()));
                    }
                    return valueCount;
                }
            } catch (SQLException e) {
                lastError = e;
            }
        }
        throw new AssertionError("no snapshot has sequence=" + sequence, lastError);
    }

    private static long compareRows(Table table, ResultSet result) throws SQLException {
        Map<String, String[]> remainingRows = new HashMap<>(table.rows);
        while (result.next()) {
            String[] expected = remainingRows.remove(normalizeValue(table.getType(0), result.getString(1)));
            if (expected == null) {
                throw new AssertionError("%s has unexpected key=%s".formatted(table.schema.name(), result.getString(1)));
            }
            for (int index = 0; index < expected.length; index++) {
                String actual = result.getString(index + 1);
                if (!normalizeValue(table.getType(index), actual).equals(normalizeValue(table.getType(index), expected[index]))) {
                    throw new AssertionError("%s has value=%s at columnIndex=%d, expected=%s"
                            .formatted(table.schema.name(), actual, index, Arrays.toString(expected)));
                }
            }
        }
        if (!remainingRows.isEmpty()) {
            throw new AssertionError("%s lacks %d rows".formatted(table.schema.name(), remainingRows.size()));
        }
        return (long) table.rows.size() * table.schema.columns().size();
    }
}
