package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.vector.ColumnVector;
import io.livemirror.core.vector.LongVector;
import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks input and output against answers recorded from PostgreSQL. */
class TypeFormatTest {
    private static final ZoneId ZONE = ZoneId.of("America/New_York");

    static Stream<Object[]> readRecordedValues() throws IOException {
        try (InputStream input = TypeFormatTest.class.getResourceAsStream("postgres-values.txt")) {
            return new String(input.readAllBytes(), UTF_8).lines().skip(1).map(line -> line.split("\\|", -1));
        }
    }

    static DataType parseType(String name) {
        List<Integer> modifiers = Pattern.compile("-?\\d+")
                .matcher(name)
                .results()
                .map(match -> Integer.valueOf(match.group()))
                .toList();
        return TypeNames.resolveType(name.replaceAll("\\(.*\\)", ""), modifiers);
    }

    /** Parses {@code text} to a vector of one row, as ingest does. */
    static ColumnVector parseVector(DataType type, String text) {
        if (type.getPhysicalType() == PhysicalType.LONG) {
            return new LongVector(new long[] {TextFormat.parseLong(type, text, ZONE)}, null, type.scale());
        }
        return Values.createBytesVector(new Object[] {TextFormat.parseBytes(type, text, ZONE)}, 1, null);
    }

    @ParameterizedTest
    @MethodSource("readRecordedValues")
    void matchesPostgres(String typeName, String input, String expectedText, String expectedHex) {
        DataType type = parseType(typeName);
        if (expectedText.startsWith("!")) {
            assertThatThrownBy(() -> parseVector(type, input))
                    .isInstanceOfSatisfying(
                            LivemirrorException.class,
                            failure -> assertThat("!" + failure.getSqlState().getCode())
                                    .isEqualTo(expectedText));
            return;
        }
        ColumnVector vector = parseVector(type, input);
        assertThat(new String(TextFormat.format(type, vector, 0, ZONE), UTF_8)).isEqualTo(expectedText);
        assertThat(HexFormat.of().formatHex(BinaryFormat.format(type, vector, 0)))
                .isEqualTo(expectedHex);
        assertThat(TextFormat.formatObject(
                        type, BinaryFormat.parseObject(type, HexFormat.of().parseHex(expectedHex)), ZONE))
                .isEqualTo(expectedText);
        if (type.kind().isColumnKind()) {
            assertThat(
                            vector instanceof LongVector longs
                                    ? ValueValidator.isValidLong(type, longs.values()[0])
                                    : isValid(type, Values.copyBytes(vector, 0)))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "text,6100",
        "text,c080",
        "text,eda080",
        "text,f4908080",
        "text,6161616161616161e6bc",
        "varchar(1),6162",
        "character(3),6120",
        "uuid,00",
        "interval,00",
        "numeric,01",
        "numeric,0100000001",
        "numeric,01ffff01",
        "'numeric(20,2)',01000001",
        "json,7b",
        "jsonb,5b312c325d"
    })
    void rejectsBytesThatInputCannotProduce(String typeName, String hex) {
        assertThat(isValid(parseType(typeName), HexFormat.of().parseHex(hex))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "boolean,2",
        "smallint,32768",
        "real,1",
        "'numeric(3,1)',-1000",
        "date,-2440589",
        "time,86400000001",
        "timestamp(3),1",
        "timestamptz,9223372036854775806"
    })
    void rejectsLongsThatInputCannotProduce(String typeName, long value) {
        assertThat(ValueValidator.isValidLong(parseType(typeName), value)).isFalse();
    }

    @Test
    void randomInputFailsOnlyWithSqlErrors() throws IOException {
        Random random = new Random(1);
        for (Object[] recorded : readRecordedValues().toList()) {
            DataType type = parseType((String) recorded[0]);
            for (int attempt = 0; attempt < 200; attempt++) {
                StringBuilder text = new StringBuilder((String) recorded[1]);
                byte[] binary = HexFormat.of().parseHex(recorded[3] + (random.nextBoolean() ? "" : "00"));
                text.insert(
                        random.nextInt(text.length() + 1),
                        String.valueOf("0919 -+:.,/\\\"{[eTa".charAt(random.nextInt(18)))
                                .repeat(random.nextInt(8) == 0 ? 20 : 1));
                text.deleteCharAt(random.nextInt(text.length()));
                if (binary.length > 0) {
                    binary[random.nextInt(binary.length)] = (byte) random.nextInt();
                }
                isValid(type, binary);
                for (Runnable parser : List.<Runnable>of(
                        () -> TextFormat.format(type, parseVector(type, text.toString()), 0, ZONE),
                        () -> BinaryFormat.parseObject(type, binary))) {
                    try {
                        parser.run();
                    } catch (LivemirrorException failure) {
                        assertThat(failure.getSqlState().getCode())
                                .as("%s input %s", type, text)
                                .matches("22...|0A000");
                    }
                }
            }
        }
    }

    @Test
    void typesSurviveJsonAndCatalogEncoding() throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        for (String name : List.of("bigint", "numeric(2,-2)", "character varying(3)[]", "interval(2)")) {
            DataType type = parseType(name);
            assertThat(type.formatName()).isEqualTo(name);
            assertThat(mapper.readValue(mapper.writeValueAsString(type), DataType.class))
                    .isEqualTo(type);
            assertThat(DataType.findByOid(type.getOid(), type.getTypeModifier()))
                    .isEqualTo(type);
        }
    }

    private static boolean isValid(DataType type, byte[] bytes) {
        return ValueValidator.isValidBytes(type, bytes, 0, bytes.length);
    }
}
