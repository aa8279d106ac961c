package io.livemirror.client.jsonl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.change.BatchHeader;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.ingest.IngestMessage.Description;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeLogReaderTest {
    private static final TableSchema TABLE = new TableSchema(
            1,
            1,
            "public",
            "parcel",
            List.of(
                    new ColumnSchema(1, "id", DataType.INTEGER, false, null),
                    new ColumnSchema(2, "weight", DataType.NUMERIC, true, null),
                    new ColumnSchema(3, "details", DataType.JSONB, true, null),
                    new ColumnSchema(4, "label", DataType.TEXT, true, null),
                    new ColumnSchema(5, "fragile", DataType.BOOLEAN, true, null),
                    new ColumnSchema(6, "sent_at", DataType.TIMESTAMPTZ, true, null),
                    new ColumnSchema(7, "volume", DataType.BIGINT, true, null)),
            List.of(1));
    private static final String CLEAN_LOG = """
            {"op":"begin","sequence":1,"commit_timestamp":1799229600000123}
            {"op":"insert","table":"parcel","row":{"id":7,"weight":0.10000000000000000001,"details":"{\\"a\\": [1]}"}}
            {"op":"update","table":"parcel","key":{"id":7},"row":{"weight":null}}
            {"op":"commit"}
            """;

    private final List<String> batches = new ArrayList<>();

    @Test
    void otherSpellingsGiveTheSameBatches() throws IOException {
        List<String> expected = read(CLEAN_LOG);
        assertThat(read("\uFEFF" + CLEAN_LOG.replace("\n", "\r\n\r\n").strip())).isEqualTo(expected);
        assertThat(read("""
                {"commit_timestamp":"2027-01-06T11:00:00.000123+01:00","sequence":"1","op":"BEGIN"}
                {"row":{"ID":7.0,"details":{"a":[1]},"weight":"0.10000000000000000001"},"table":"public.Parcel","op":"Insert"}
                {"op":"update","row":{"id":"7","weight":null},"table":"parcel"}
                {"op":"commit"}
                """)).isEqualTo(expected);
        assertThat(read(CLEAN_LOG.replace(
                        "\"sequence\":1,", "\"sequence\":1.0,\"table\":null,\"timestamp\":null,\"row\":null,")))
                .isEqualTo(expected);
        assertThat(read(CLEAN_LOG.replace("0.10000000000000000001", "0.1"))).isNotEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"op":"insert","table":"parcel","row":{"id":"x"}}           | line 6: table "parcel", column "id", value "x"
            {"op":"insert","table":"parcel","row":{"id":3000000000}}    | column "id", value "3000000000"
            {"op":"insert","table":"parcel","row":{"id":1.5}}           | column "id", value "1.5"
            {"op":"insert","table":"parcel","row":{"id":null}}          | column "id": the value is null
            {"op":"insert","table":"parcel","row":{"id":1,"id":2}}      | column "id": the column appears twice
            {"op":"insert","table":"parcel","row":{"id":1,"size":2}}    | column "size": the column does not exist
            {"op":"insert","table":"box","row":{"id":1}}                | table "box" does not exist
            {"op":"commit","table":"parcel","row":{"id":1}}             | op "commit" stores no "row"
            {"op":"delete","table":"parcel","key":{}}                   | column "id": the value is missing
            {"op":"delete","table":"parcel"}                            | field "key" is missing
            {"op":"upsert"}                                             | op "upsert" is unknown
            {"op":"truncate","table":"parcel","key":{"id":1}}           | takes no "key"
            {"op":"insert","table":"parcel","row":{"id":1},"row":{}}    | field "row" appears twice
            {"op":"heartbeat","timestamp":1}                            | heartbeat is inside the transaction with sequence 2
            {"op":"commit"                                              | line 6: invalid JSON
            {"op":"truncate","table":"parcel"}                          | ends inside the transaction that begins on line 5
            """)
    void invalidRecordDiscardsOnlyItsTransaction(String line, String expectedMessage) throws IOException {
        List<String> expected = read(CLEAN_LOG);
        String log = CLEAN_LOG + "{\"op\":\"begin\",\"sequence\":2,\"commit_timestamp\":5}\n" + line + "\n";
        assertThatThrownBy(() -> read(log))
                .isInstanceOf(LivemirrorException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(batches).isEqualTo(expected);
    }

    @Test
    void closingHeartbeatDoesNotCoverADiscardedTransaction() {
        String begin = CLEAN_LOG.lines().findFirst().orElseThrow().replace("\"sequence\":1", "\"sequence\":2");
        List<Long> heartbeats = new ArrayList<>();
        ChangeLogReader reader = createReader((header, _) -> heartbeats.add(header.heartbeatTimestamp()));
        assertThatThrownBy(() -> reader.copyRecords(new ByteArrayInputStream((CLEAN_LOG + begin).getBytes(UTF_8))))
                .hasMessageContaining("ends inside");
        assertThat(heartbeats).containsExactly(BatchHeader.NO_HEARTBEAT);
    }

    @Test
    void pausesInsideATransactionEmitNoFragments() throws IOException {
        List<Boolean> openFlags = new ArrayList<>();
        ChangeLogReader reader = createReader((header, _) -> openFlags.add(header.endsInsideTransaction()));
        reader.copyRecords(new ByteArrayInputStream(CLEAN_LOG.getBytes(UTF_8)) {
            @Override
            public synchronized int read(byte[] target, int start, int length) {
                return super.read(target, start, 1);
            }

            @Override
            public synchronized int available() {
                return 0;
            }
        });
        assertThat(openFlags).containsExactly(false, false);
    }

    private static ChangeLogReader createReader(ChangeBatchBuilder.BatchConsumer consumer) {
        return new ChangeLogReader(
                new ChangeBatchBuilder(0, consumer), () -> new Description(List.of(TABLE), List.of(), Map.of()));
    }

    @Test
    void corruptInputGivesOnlyClearErrors() throws IOException {
        Random random = new Random(3);
        int refusedCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            byte[] input = CLEAN_LOG.getBytes(UTF_8);
            input[random.nextInt(input.length)] =
                    random.nextBoolean() ? (byte) random.nextInt() : input[random.nextInt(input.length)];
            try {
                read(input);
            } catch (LivemirrorException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isGreaterThan(10_000);
    }

    /** A leading tab is valid JSON that {@link PlainRecordParser} declines, so it selects the general parser. */
    @Test
    void plainLinesGiveWhatTheGeneralParserGives() throws IOException {
        String log = """
                {"op":"begin","sequence":1,"commit_timestamp":"2027-01-06T10:00:00.5Z"}
                {"op":"insert","table":"parcel","row":{"id":-70,"weight":10.25,"label":"Zoë 1","fragile":true,"volume":null}}
                {"op": "update", "table": "parcel", "key": {"id": 0}, "row": {"label": 1.50, "sent_at": "2027-01-06", "details": false}}
                {"op":"insert","table":"parcel","row":{"volume":922337203685477580,"id":"214748364","label":null}}
                {"op":"commit"}
                {"op":"heartbeat","timestamp":1799229600900000}
                """;
        String alphabet = "\"\\{}[]:,.-+eE09 \t\r\0nulé";
        Random random = new Random(4);
        int acceptedCount = 0;
        for (int iteration = 0; iteration < 10_000; iteration++) {
            StringBuilder text = new StringBuilder(log);
            for (int editCount = random.nextInt(3); editCount > 0; editCount--) {
                int index = random.nextInt(text.length() - 1);
                String replacement = random.nextInt(4) == 0
                        ? ""
                        : String.valueOf(alphabet.charAt(random.nextInt(alphabet.length())));
                text.replace(index, index + random.nextInt(2), replacement);
            }
            String actual = describeOutcome(" " + text.toString().replace("\n", "\n "));
            assertThat(actual)
                    .as("%s", text)
                    .isEqualTo(describeOutcome("\t" + text.toString().replace("\n", "\n\t")));
            acceptedCount += actual.startsWith("[") ? 1 : 0;
        }
        assertThat(acceptedCount).isBetween(3_500, 8_500);
    }

    private String describeOutcome(String log) throws IOException {
        try {
            return read(log).toString();
        } catch (LivemirrorException e) {
            return e.getMessage() + batches;
        }
    }

    private List<String> read(String log) throws IOException {
        return read(log.getBytes(UTF_8));
    }

    /** Returns the encoded batches of an input that never pauses. */
    private List<String> read(byte[] log) throws IOException {
        batches.clear();
        ChangeBatchBuilder builder = new ChangeBatchBuilder(
                0, (_, batch) -> batches.add(HexFormat.of().formatHex(batch)));
        new ChangeLogReader(builder, () -> new Description(List.of(TABLE), List.of(), Map.of()))
                .copyRecords(new ByteArrayInputStream(log) {
                    @Override
                    public synchronized int available() {
                        return 1;
                    }
                });
        return List.copyOf(batches);
    }
}
