package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShortValueTextTest {
    @Test
    void textEqualsThatOfTheGeneralFormatter() {
        List<DataType> types =
                List.of(DataType.BIGINT, DataType.NUMERIC, DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMPTZ);
        List<ZoneId> zones = Stream.of("Z", "America/Los_Angeles", "Asia/Kolkata", "Pacific/Auckland")
                .map(ZoneId::of)
                .toList();
        Random random = new Random(1);
        int formattedCount = 0;
        for (int iteration = 0; iteration < 200_000; iteration++) {
            DataType type = types.get(random.nextInt(types.size()));
            ZoneId zone = zones.get(random.nextInt(zones.size()));
            long unit = Numeric.getPowerOfTen(random.nextInt(8));
            long value = (random.nextLong() >> random.nextInt(Long.SIZE)) / unit * unit;
            int scale = random.nextInt(20);
            byte[] text = ShortValueText.formatValue(type.kind(), value, scale, zone);
            if (text != null) {
                assertThat(new String(text, UTF_8))
                        .isEqualTo(TextFormat.formatObject(type, Values.fromLong(type.kind(), value, scale), zone));
                formattedCount++;
            }
        }
        assertThat(formattedCount).isGreaterThan(120_000);
    }
}
