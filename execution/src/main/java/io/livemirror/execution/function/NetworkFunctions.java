package io.livemirror.execution.function;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Inet;
import java.math.BigInteger;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** The functions and operators of inet and cidr. */
final class NetworkFunctions {
    private NetworkFunctions() {}

    static void register(FunctionRegistry registry) {
        addBinary(registry, ">>=(inet, inet) bool", NetworkFunctions::containsNetwork);
        addBinary(registry, "<<=(inet, inet) bool", (left, right) -> containsNetwork(right, left));
        addBinary(
                registry,
                ">>(inet, inet) bool",
                (left, right) -> containsNetwork(left, right) && !containsNetwork(right, left));
        addBinary(
                registry,
                "<<(inet, inet) bool",
                (left, right) -> containsNetwork(right, left) && !containsNetwork(left, right));
        addBinary(
                registry,
                "&&(inet, inet) bool",
                (left, right) -> containsNetwork(left, right) || containsNetwork(right, left));
        addBinary(registry, "&(inet, inet) inet", (left, right) -> combineBits(left, right, BigInteger::and));
        addBinary(registry, "|(inet, inet) inet", (left, right) -> combineBits(left, right, BigInteger::or));
        addBinary(registry, "-(inet, inet) int8", NetworkFunctions::subtractAddresses);
        addBinary(registry, "inet_same_family(inet, inet) bool", (left, right) -> left.bitCount() == right.bitCount());
        addBinary(
                registry,
                "inet_merge(inet, inet) cidr",
                (left, right) -> left.toNetwork(
                        Math.min(Math.min(left.maskLength(), right.maskLength()), countCommonBits(left, right))));
        addUnary(
                registry,
                "~(inet) inet",
                value -> value.withAddress(value.address().not(), value.maskLength()));
        addUnary(registry, "host(inet) text", Inet::formatHost);
        addUnary(registry, "abbrev(inet) text", Inet::toString);
        addUnary(registry, "family(inet) int4", value -> value.bitCount() == Inet.IPV4_BITS ? 4L : 6L);
        addUnary(registry, "masklen(inet) int4", value -> (long) value.maskLength());
        addUnary(registry, "network(inet) cidr", value -> value.toNetwork(value.maskLength()));
        addUnary(
                registry,
                "broadcast(inet) inet",
                value -> value.withAddress(value.address().or(value.getHostMask()), value.maskLength()));
        addUnary(registry, "hostmask(inet) inet", value -> value.withAddress(value.getHostMask(), value.bitCount()));
        addUnary(
                registry,
                "netmask(inet) inet",
                value -> value.withAddress(value.getHostMask().not(), value.bitCount()));
        registry.addFunction("+(inet, int8) inet", row -> addOffset(getInet(row, 0), row.getLong(1)));
        registry.addFunction("+(int8, inet) inet", row -> addOffset(getInet(row, 1), row.getLong(0)));
        registry.addFunction("-(inet, int8) inet", row -> addOffset(getInet(row, 0), -row.getLong(1)));
        registry.addFunction(
                "set_masklen(inet, int4) inet",
                row -> getInet(row, 0).withAddress(getInet(row, 0).address(), readMaskLength(row)));
        registry.addFunction(
                "set_masklen(cidr, int4) cidr", row -> getInet(row, 0).toNetwork(readMaskLength(row)));
        registry.addUnsupported("abbrev(cidr)");
    }

    private static void addUnary(FunctionRegistry registry, String signature, Function<Inet, Object> function) {
        registry.addFunction(signature, row -> function.apply(getInet(row, 0)));
    }

    private static void addBinary(
            FunctionRegistry registry, String signature, BiFunction<Inet, Inet, Object> function) {
        registry.addFunction(signature, row -> function.apply(getInet(row, 0), getInet(row, 1)));
    }

    private static Inet getInet(Arguments row, int index) {
        return (Inet) row.getValue(index);
    }

    private static boolean containsNetwork(Inet outer, Inet inner) {
        return outer.bitCount() == inner.bitCount()
                && outer.maskLength() <= Math.min(inner.maskLength(), countCommonBits(outer, inner));
    }

    private static int countCommonBits(Inet left, Inet right) {
        requireSameFamily(left, right);
        return left.bitCount() - left.address().xor(right.address()).bitLength();
    }

    private static Inet combineBits(Inet left, Inet right, BinaryOperator<BigInteger> operator) {
        requireSameFamily(left, right);
        return left.withAddress(
                operator.apply(left.address(), right.address()), Math.max(left.maskLength(), right.maskLength()));
    }

    private static long subtractAddresses(Inet left, Inet right) {
        requireSameFamily(left, right);
        BigInteger difference = left.address().subtract(right.address());
        if (difference.bitLength() >= Long.SIZE) {
            throw ArithmeticOperators.createOutOfRange(DataType.BIGINT);
        }
        return difference.longValue();
    }

    private static Inet addOffset(Inet value, long offset) {
        BigInteger sum = value.address().add(BigInteger.valueOf(offset));
        if (sum.signum() < 0 || sum.bitLength() > value.bitCount()) {
            throw ArithmeticOperators.createOutOfRange(DataType.INET);
        }
        return value.withAddress(sum, value.maskLength());
    }

    private static int readMaskLength(Arguments row) {
        int bitCount = getInet(row, 0).bitCount();
        if (row.getInt(1) < -1 || row.getInt(1) > bitCount) {
            throw new LivemirrorException(SqlState.INVALID_PARAMETER_VALUE, "invalid mask length: " + row.getInt(1));
        }
        return row.getInt(1) == -1 ? bitCount : row.getInt(1);
    }

    private static void requireSameFamily(Inet left, Inet right) {
        if (left.bitCount() != right.bitCount()) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "addresses " + left + " and " + right + " are from different families");
        }
    }
}
