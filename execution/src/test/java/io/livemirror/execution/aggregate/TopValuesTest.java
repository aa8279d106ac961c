package io.livemirror.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TopValuesTest {
    @Test
    void maximumIsExactUntilARemovalFails() {
        Random random = new Random(1);
        int exactRemovalCount = 0;
        for (int round = 0; round < 2000; round++) {
            TopValues top = new TopValues();
            top.ensureCapacity(2);
            List<Long> values = new ArrayList<>();
            for (int step = 0; step < 60; step++) {
                if (values.isEmpty() || random.nextInt(60) > step) {
                    long value = random.nextInt(8) == 0 ? Long.MIN_VALUE : random.nextInt(2 + round % 30);
                    values.add(value);
                    if (top.isCandidate(1, value)) {
                        top.addValue(1, value);
                    }
                } else {
                    long value = values.remove(random.nextInt(values.size()));
                    if (top.isCandidate(1, value) && !top.removeValue(1, value)) {
                        break;
                    }
                    exactRemovalCount++;
                }
                assertThat(top.isEmpty(1)).isEqualTo(values.isEmpty());
                assertThat(top.getMaximum(1)).isEqualTo(values.stream().reduce(Long.MIN_VALUE, Math::max));
            }
        }
        assertThat(exactRemovalCount).isGreaterThan(10_000);
    }
}
