package io.livemirror.core.type;

import java.math.BigInteger;

/**
 * An inet or cidr value. Its byte form is its text.
 *
 * @param bitCount 32 for IPv4 and 128 for IPv6
 */
public record Inet(BigInteger address, int bitCount, int maskLength, boolean isCidr) {
    public static final int IPV4_BITS = 32;
    public static final int IPV6_BITS = 128;

    public BigInteger getHostMask() {
        return BigInteger.ONE.shiftLeft(bitCount - maskLength).subtract(BigInteger.ONE);
    }

    /** Returns the inet of the same family with the low {@link #bitCount} bits of {@code newAddress}. */
    public Inet withAddress(BigInteger newAddress, int newMaskLength) {
        return new Inet(newAddress.mod(BigInteger.ONE.shiftLeft(bitCount)), bitCount, newMaskLength, false);
    }

    /** Returns the cidr of the first {@code prefixLength} bits. */
    public Inet toNetwork(int prefixLength) {
        return new Inet(
                address.shiftRight(bitCount - prefixLength).shiftLeft(bitCount - prefixLength),
                bitCount,
                prefixLength,
                true);
    }

    public String formatHost() {
        return InetText.formatAddress(address, bitCount);
    }

    public String formatWithMask() {
        return formatHost() + "/" + maskLength;
    }

    @Override
    public String toString() {
        return isCidr || maskLength != bitCount ? formatWithMask() : formatHost();
    }

    /** Values sort by family, network, mask length and address. */
    byte[] toKeyBytes() {
        return BigInteger.valueOf(bitCount / IPV4_BITS)
                .shiftLeft(bitCount)
                .or(toNetwork(maskLength).address)
                .shiftLeft(Byte.SIZE)
                .or(BigInteger.valueOf(maskLength))
                .shiftLeft(bitCount)
                .or(address)
                .toByteArray();
    }
}
