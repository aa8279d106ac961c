package io.livemirror.core.encoding;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.core.vector.ColumnVector;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;

/** Seeded values that cover every encoding and width, with the column that stores them. */
public record RandomColumn(DataType type, List<Object> values, AppendableColumn column) {
    public static final int SHAPE_COUNT = 16;

    public static RandomColumn generate(int shape, int rowCount, Random random) {
        long origin = List.of(0L, -77L, Long.MIN_VALUE, Long.MAX_VALUE - 0xFFFFFFFFL, 1L << 40)
                .get(random.nextInt(5));
        IntFunction<Object> generator = switch (shape) {
            case 0 -> _ -> origin;
            case 1 -> _ -> origin + random.nextInt(9);
            case 2 -> _ -> origin + random.nextInt(256);
            case 3 -> _ -> origin + random.nextInt(65_536);
            case 4 -> _ -> origin + random.nextLong(1L << 32);
            case 5 -> _ -> random.nextLong();
            case 6 -> row -> 48L * row;
            case 7 -> _ -> Long.MAX_VALUE - random.nextInt(3);
            case 8 -> _ -> "";
            case 9 -> _ -> "status " + random.nextInt(7);
            case 10 -> _ -> "city " + random.nextInt(900);
            case 11 -> _ -> "TRACK%09d".formatted(random.nextInt(1_000_000_000));
            case 12 -> _ -> Long.toString(random.nextLong() >>> random.nextInt(40), 36);
            case 13 -> _ -> random.nextInt() + "é".repeat(random.nextInt(200));
            case 14 -> row -> row < 3000 ? "few" + row % 3 : "x".repeat(300) + row;
            default -> row -> row < 2500 ? null : "late" + row % 300;
        };
        double nullFraction = List.of(0.0, 0.0, 0.01, 0.5, 1.0).get(random.nextInt(5));
        Object[] values = new Object[rowCount];
        Arrays.setAll(values, row -> random.nextDouble() < nullFraction ? null : generator.apply(row));
        DataType type = shape < 8 ? DataType.BIGINT : DataType.TEXT;
        ColumnVector vector = Values.createVector(type, values, rowCount);
        AppendableColumn column = new AppendableColumn(type, Arena.ofAuto());
        int offset = 0;
        while (offset < rowCount) {
            int count = Math.min(rowCount - offset, 1 + random.nextInt(random.nextBoolean() ? 40 : 5000));
            column.append(vector, offset, count);
            offset += count;
        }
        return new RandomColumn(type, Arrays.asList(values), column);
    }

    public static List<Object> listValues(DataType type, VectorBuffer buffer) {
        ColumnVector vector = buffer.toVector();
        List<Object> values = new ArrayList<>();
        for (int rowIndex = 0; rowIndex < buffer.getRowCount(); rowIndex++) {
            values.add(Values.readNullable(type, vector, rowIndex));
        }
        return values;
    }

    public static List<Object> decodeAll(EncodedColumn column) {
        VectorBuffer buffer = new VectorBuffer(column.getType());
        column.decodeRange(0, column.getRowCount(), buffer);
        return listValues(column.getType(), buffer);
    }

    static Object readValue(EncodedColumn column, int rowIndex) {
        if (column.isNull(rowIndex)) {
            return null;
        }
        return column.getType().equals(DataType.TEXT)
                ? new String(column.copyBytes(rowIndex), UTF_8)
                : column.getLong(rowIndex);
    }
}
