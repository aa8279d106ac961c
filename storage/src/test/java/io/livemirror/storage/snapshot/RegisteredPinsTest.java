package io.livemirror.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.storage.TableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RegisteredPinsTest {
    @Test
    void everyCaptureHasExactlyTheOpenPins() {
        SnapshotRegistry registry = new SnapshotRegistry();
        registry.advanceWatermark(1_000_000);
        Random random = new Random(1);
        List<Pin> pins = new ArrayList<>();
        for (int step = 0; step < 2000; step++) {
            switch (pins.isEmpty() ? 2 : random.nextInt(4)) {
                case 0 -> pins.remove(random.nextInt(pins.size())).close();
                case 1 -> pins.get(random.nextInt(pins.size())).retainTables(new TableSet(Set.of(1)));
                default -> pins.add(registry.pinSnapshot(random.nextInt(1_000_000)));
            }
            int tableId = 1 + random.nextInt(2);
            assertThat(registry.capturePins().selectTable(tableId).listTimestamps(Long.MAX_VALUE, 0, Long.MAX_VALUE))
                    .isEqualTo(pins.stream()
                            .filter(pin -> pin.getTables().containsTable(tableId))
                            .mapToLong(Pin::getTimestamp)
                            .sorted()
                            .distinct()
                            .toArray());
        }
    }
}
