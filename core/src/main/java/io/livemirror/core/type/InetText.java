package io.livemirror.core.type;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.math.BigInteger;
import java.net.Inet6Address;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and prints network addresses as PostgreSQL does. */
final class InetText {
    private static final Pattern IPV4 = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9}){0,3})(\\.?)(?:/(\\d{1,9}))?");
    private static final Pattern IPV6 = Pattern.compile("([\\p{XDigit}:.]+)(?:/(0|[1-9]\\d{0,2}))?");
    private static final int WORD_COUNT = 8;

    private InetText() {}

    static Inet parse(TypeKind kind, String text) {
        boolean isCidr = kind == TypeKind.CIDR;
        if (isCidr && text.regionMatches(true, 0, "0x", 0, 2)) {
            throw LivemirrorException.createUnsupported("a hexadecimal cidr value");
        }
        Inet value = text.contains(":") ? parseIpv6(text, isCidr) : parseIpv4(text, isCidr);
        if (value == null || value.maskLength() > value.bitCount()) {
            throw TextFormat.createInvalidSyntax(kind, text);
        }
        if (isCidr && !value.equals(value.toNetwork(value.maskLength()))) {
            throw new LivemirrorException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid cidr value: \"" + text + "\" has bits set to right of mask");
        }
        return value;
    }

    private static @Nullable Inet parseIpv4(String text, boolean isCidr) {
        Matcher parts = IPV4.matcher(text);
        if (!parts.matches() || (isCidr && !parts.group(2).isEmpty())) {
            return null;
        }
        String[] octets = parts.group(1).split("\\.", -1);
        long address = 0;
        for (int index = 0; index < Integer.BYTES; index++) {
            int octet = index < octets.length ? Integer.parseInt(octets[index]) : 0;
            if (octet > 0xFF) {
                return null;
            }
            address = address << Byte.SIZE | octet;
        }
        int maskLength = parts.group(3) != null
                ? Integer.parseInt(parts.group(3))
                : isCidr ? inferMaskLength((int) (address >> 24), octets.length) : Inet.IPV4_BITS;
        return !isCidr && maskLength / Byte.SIZE > octets.length
                ? null
                : new Inet(BigInteger.valueOf(address), Inet.IPV4_BITS, maskLength, isCidr);
    }

    /** A cidr without a mask has that of its address class, extended to the octets that it has. */
    private static int inferMaskLength(int firstOctet, int octetCount) {
        int classLength =
                firstOctet >= 240 ? 32 : firstOctet >= 224 ? 8 : firstOctet >= 192 ? 24 : firstOctet >= 128 ? 16 : 8;
        return firstOctet == 224 && octetCount == 1 ? 4 : Math.max(classLength, octetCount * Byte.SIZE);
    }

    private static @Nullable Inet parseIpv6(String text, boolean isCidr) {
        Matcher parts = IPV6.matcher(text);
        if (!parts.matches()) {
            return null;
        }
        try {
            byte[] bytes = Inet6Address.ofLiteral(parts.group(1)).getAddress();
            // The JDK removes the prefix of an IPv4-mapped address.
            BigInteger prefix = BigInteger.valueOf(bytes.length == Integer.BYTES ? 0xFFFF_0000_0000L : 0);
            return new Inet(
                    new BigInteger(1, bytes).or(prefix),
                    Inet.IPV6_BITS,
                    parts.group(2) == null ? Inet.IPV6_BITS : Integer.parseInt(parts.group(2)),
                    isCidr);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    static String formatAddress(BigInteger address, int bitCount) {
        int low = address.intValue();
        String dotted = (low >>> 24) + "." + (low >> 16 & 0xFF) + "." + (low >> 8 & 0xFF) + "." + (low & 0xFF);
        if (bitCount == Inet.IPV4_BITS) {
            return dotted;
        }
        List<String> words = new ArrayList<>();
        int longestEnd = 0;
        int longestLength = 0;
        int zeroCount = 0;
        for (int index = 1; index <= WORD_COUNT; index++) {
            int word = address.shiftRight(Short.SIZE * (WORD_COUNT - index)).intValue() & 0xFFFF;
            words.add(Integer.toHexString(word));
            zeroCount = word == 0 ? zeroCount + 1 : 0;
            if (zeroCount > longestLength) {
                longestLength = zeroCount;
                longestEnd = index;
            }
        }
        if (longestEnd == longestLength
                && (longestLength == 6 || (longestLength == 5 && words.get(5).equals("ffff")))) {
            return (longestLength == 6 ? "::" : "::ffff:") + dotted;
        }
        return longestLength < 2
                ? String.join(":", words)
                : String.join(":", words.subList(0, longestEnd - longestLength)) + "::"
                        + String.join(":", words.subList(longestEnd, WORD_COUNT));
    }
}
