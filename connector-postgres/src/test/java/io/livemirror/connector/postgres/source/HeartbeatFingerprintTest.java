package io.livemirror.connector.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class HeartbeatFingerprintTest {
    @Test
    void lengthIsRoundedDownAndChecksumIsKept() {
        Random random = new Random(1);
        for (int count = 0; count < 10_000; count++) {
            int checksum = random.nextInt() | 1;
            long byteCount = 1 + (random.nextLong() >>> random.nextInt(24, 64));
            int fingerprint = HeartbeatFingerprint.encode(checksum, byteCount);
            assertThat(HeartbeatFingerprint.getDispensableBytes(fingerprint))
                    .isBetween(byteCount - byteCount / 512, byteCount);
            assertThat(HeartbeatFingerprint.matchesChecksum(fingerprint, checksum))
                    .isTrue();
            assertThat(HeartbeatFingerprint.matchesChecksum(fingerprint, checksum ^ 2))
                    .isFalse();
            assertThat(HeartbeatFingerprint.getDispensableBytes(checksum)).isZero();
        }
    }
}
