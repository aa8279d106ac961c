package io.livemirror.connector.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RowCounterTest {
    private final RowCounter rows = new RowCounter(new RowCounter.State(Map.of("item", 2L), Map.of(), Map.of()));

    @Test
    void countOmitsTheTransactionsThatItsSnapshotLacks() {
        XidSnapshot next = XidSnapshot.parse("11:13:11");
        rows.addChange("item", "c", 10, next);
        rows.addChange("item", "c", 11, next);
        rows.addChange("item", "t", 13, next);
        rows.addChange("item", "c", 13, next);
        RowCounter resumed = new RowCounter(rows.captureState());

        assertThat(resumed.countRows("item", next)).isEqualTo(3);
        assertThat(resumed.countRows("item", XidSnapshot.parse("13:13:"))).isEqualTo(4);
        assertThat(resumed.countRows("item", XidSnapshot.parse("14:14:"))).isEqualTo(1);
    }

    @Test
    void tableWasEmptyUntilAHeartbeatHasItsFirstInsert() {
        rows.addChange("item", "d", 10, null);
        assertThat(rows.wasEmpty("item")).isFalse();
        rows.addChange("item", "d", 10, null);
        rows.addChange("item", "c", 11, null);

        rows.removeTransactions(XidSnapshot.parse("11:11:"));
        assertThat(rows.wasEmpty("item")).isTrue();
        rows.removeTransactions(XidSnapshot.parse("12:12:"));
        assertThat(rows.wasEmpty("item")).isFalse();
    }
}
