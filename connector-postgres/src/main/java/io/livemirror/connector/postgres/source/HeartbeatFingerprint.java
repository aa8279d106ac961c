package io.livemirror.connector.postgres.source;

/**
 * The fingerprint of a heartbeat that follows only other heartbeats. It has the length of the WAL since the last boundary that changed
 * the mirror, which a promoted standby may lack. Bit 0 is clear, unlike in other fingerprints; bits 1 to 16 are those of the checksum,
 * and the rest is that length as a floating-point number, rounded down.
 */
public final class HeartbeatFingerprint {
    private static final int CHECKSUM_MASK = 0x1FFFE;
    private static final int MANTISSA_SHIFT = 17;
    private static final int MANTISSA_BITS = 10;
    private static final int EXPONENT_SHIFT = MANTISSA_SHIFT + MANTISSA_BITS;
    private static final long MAX_BYTE_COUNT = 1L << 40;

    private HeartbeatFingerprint() {}

    /** {@code dispensableBytes} must be positive, so that the result is not 0. */
    public static int encode(int checksum, long dispensableBytes) {
        long byteCount = Math.min(dispensableBytes, MAX_BYTE_COUNT);
        int exponent = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(byteCount) - MANTISSA_BITS);
        return (exponent << EXPONENT_SHIFT)
                | ((int) (byteCount >> exponent) << MANTISSA_SHIFT)
                | (checksum & CHECKSUM_MASK);
    }

    /** Returns the length of the WAL before the position of {@code fingerprint} on which nothing in the mirror depends. */
    public static long getDispensableBytes(int fingerprint) {
        return (fingerprint & 1) != 0
                ? 0
                : (long) ((fingerprint >>> MANTISSA_SHIFT) & ((1 << MANTISSA_BITS) - 1))
                        << (fingerprint >>> EXPONENT_SHIFT);
    }

    static boolean matchesChecksum(int fingerprint, int checksum) {
        return (fingerprint & 1) != 0 ? fingerprint == checksum : ((fingerprint ^ checksum) & CHECKSUM_MASK) == 0;
    }
}
