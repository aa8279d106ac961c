package io.livemirror.execution.aggregate;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.aggregate.AggregateFunction.Family;
import io.livemirror.execution.plan.AggregateCall;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.SortKey;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's type rules for aggregate functions. The arguments of an ordered-set aggregate are the value of its WITHIN
 * GROUP clause followed by its direct arguments; the planner may append a bigint weight. {@code count(*)} has no arguments.
 */
public final class AggregateFunctions {
    private AggregateFunctions() {}

    public static boolean isAggregate(String name) {
        AggregateFunction function = AggregateFunction.findByName(name);
        return function != null && function.getFamily() != Family.HISTOGRAM;
    }

    /** Returns whether the state of one group grows with its distinct values. */
    public static boolean hasLargeState(String name) {
        return AggregateFunction.getByName(name).getFamily() == Family.HISTOGRAM;
    }

    /** Returns whether the function requires a WITHIN GROUP clause. */
    public static boolean isOrderedSet(String name) {
        AggregateFunction function = AggregateFunction.findByName(name);
        return function != null && function.getFamily() == Family.ORDERED_SET;
    }

    /** Returns the types to which the arguments must be coerced, or fails if no overload accepts {@code types}. */
    public static List<DataType> resolveArgumentTypes(String name, List<DataType> types) {
        AggregateFunction function = AggregateFunction.getByName(name);
        if (function != AggregateFunction.COUNT && function != AggregateFunction.ANY_VALUE) {
            types.forEach(type -> type.refuseIfOpaque("aggregate " + name));
        }
        List<DataType> resolved = switch (types.size()) {
            case 0 -> function == AggregateFunction.COUNT ? types : null;
            case 1 -> {
                DataType type = resolveOneArgument(function, types.getFirst());
                yield type == null ? null : List.of(type);
            }
            case 2 -> resolveTwoArguments(function, types.get(0), types.get(1));
            default -> null;
        };
        if (resolved != null) {
            return resolved;
        }
        boolean isAmbiguous = types.equals(List.of(DataType.UNKNOWN))
                && (function.getFamily() == Family.SUM || function.getFamily() == Family.BITWISE);
        String signature =
                types.stream().map(type -> type.removeModifiers().formatName()).collect(Collectors.joining(", "));
        throw new LivemirrorException(
                isAmbiguous ? SqlState.AMBIGUOUS_FUNCTION : SqlState.UNDEFINED_FUNCTION,
                "function %s(%s) %s".formatted(name, signature, isAmbiguous ? "is not unique" : "does not exist"));
    }

    /** Returns the result type for the types that {@link #resolveArgumentTypes} returned. */
    public static DataType getResultType(String name, List<DataType> argumentTypes) {
        AggregateFunction function = AggregateFunction.getByName(name);
        DataType type = argumentTypes.isEmpty()
                ? DataType.BIGINT
                : argumentTypes.getFirst().removeModifiers();
        TypeKind kind = type.kind();
        return switch (function) {
            case COUNT, APPROX_COUNT_DISTINCT, REGR_COUNT, HISTOGRAM_COUNT -> DataType.BIGINT;
            case HISTOGRAM_PERCENTILE_CONT, HISTOGRAM_PERCENTILE_DISC -> {
                DataType valueType = function == AggregateFunction.HISTOGRAM_PERCENTILE_CONT ? DataType.DOUBLE : type;
                yield argumentTypes.size() > 2 ? DataType.ofArray(valueType) : valueType;
            }
            case SUM -> kind == TypeKind.BIGINT ? DataType.NUMERIC : kind.isInteger() ? DataType.BIGINT : type;
            case AVG, VARIANCE, VAR_SAMP, VAR_POP, STDDEV, STDDEV_SAMP, STDDEV_POP ->
                kind.isInteger() ? DataType.NUMERIC : kind.isFloatingPoint() ? DataType.DOUBLE : type;
            case ARRAY_AGG -> DataType.ofArray(getValueType(argumentTypes.getFirst()));
            case JSON_AGG, JSON_OBJECT_AGG -> DataType.JSON;
            case JSONB_AGG, JSONB_OBJECT_AGG -> DataType.JSONB;
            case PERCENTILE_CONT, PERCENTILE_DISC ->
                argumentTypes.get(1).kind() == TypeKind.ARRAY
                        ? DataType.ofArray(getValueType(argumentTypes.getFirst()))
                        : getValueType(argumentTypes.getFirst());
            default -> getValueType(argumentTypes.getFirst());
        };
    }

    /** Returns a call whose state types are empty if it cannot be split into a partial and a final step. */
    public static AggregateCall createCall(
            String name,
            List<Integer> argumentColumns,
            List<DataType> argumentTypes,
            boolean isDistinct,
            int filterColumn,
            List<SortKey> orderKeys) {
        AggregateFunction function = AggregateFunction.getByName(name);
        DataType resultType = getResultType(name, argumentTypes);
        boolean needsDistinct =
                isDistinct && function.getFamily() != Family.EXTREMUM && function.getFamily() != Family.BOOLEAN;
        List<DataType> stateTypes =
                needsDistinct || !orderKeys.isEmpty() ? List.of() : getStateTypes(function, argumentTypes, resultType);
        return new AggregateCall(
                name, argumentColumns, argumentTypes, needsDistinct, filterColumn, orderKeys, resultType, stateTypes);
    }

    private static List<DataType> getStateTypes(
            AggregateFunction function, List<DataType> argumentTypes, DataType resultType) {
        boolean isFloatingPoint =
                !argumentTypes.isEmpty() && argumentTypes.getFirst().kind().isFloatingPoint();
        return switch (function.getFamily()) {
            case COUNT, EXTREMUM, BOOLEAN, BITWISE, ANY_VALUE -> List.of(resultType);
            case SUM ->
                resultType.kind() == TypeKind.MONEY
                        ? List.of(resultType)
                        : List.of(
                                isFloatingPoint || resultType.kind() == TypeKind.INTERVAL
                                        ? resultType
                                        : DataType.NUMERIC,
                                DataType.BIGINT);
            case SKETCH -> List.of(DataType.BYTEA);
            case HISTOGRAM ->
                PlanNodes.concatenateTypes(List.of(DataType.BYTEA), argumentTypes.subList(1, argumentTypes.size()));
            case VARIANCE, REGRESSION ->
                isFloatingPoint
                        ? Collections.nCopies(MomentsAccumulator.MOMENT_COUNT, DataType.DOUBLE)
                        : List.of(DataType.NUMERIC, DataType.BIGINT, DataType.NUMERIC);
            case COLLECTION, ORDERED_SET -> List.of();
        };
    }

    /** A result has no modifiers, except that char(n) keeps its length, because its values are stored unpadded. */
    private static DataType getValueType(DataType type) {
        return type.kind() == TypeKind.CHAR || type.elementKind() == TypeKind.CHAR ? type : type.removeModifiers();
    }

    private static @Nullable DataType resolveOneArgument(AggregateFunction function, DataType type) {
        TypeKind kind = type.kind();
        boolean isUnknown = kind == TypeKind.UNKNOWN;
        DataType knownType = isUnknown ? DataType.TEXT : type;
        return switch (function.getFamily()) {
            case COUNT, ANY_VALUE, SKETCH -> knownType;
            case SUM ->
                isNumber(kind)
                                || kind == TypeKind.INTERVAL
                                || (kind == TypeKind.MONEY && function == AggregateFunction.SUM)
                        ? type
                        : kind == TypeKind.TIME ? DataType.INTERVAL : null;
            case EXTREMUM ->
                switch (kind) {
                    case BOOLEAN, UUID, JSON, JSONB -> null;
                    case VARCHAR, NAME, INTERNAL_CHAR -> DataType.TEXT.withCollation(type.findCollation());
                    case CIDR -> DataType.INET;
                    default -> kind.isOidAlias() ? DataType.OID : knownType;
                };
            case BOOLEAN -> isUnknown || kind == TypeKind.BOOLEAN ? DataType.BOOLEAN : null;
            case BITWISE -> kind.isInteger() ? type : null;
            case VARIANCE -> isNumber(kind) ? type : isUnknown ? DataType.DOUBLE : null;
            case REGRESSION, COLLECTION, ORDERED_SET, HISTOGRAM ->
                switch (function) {
                    case ARRAY_AGG, JSON_AGG, JSONB_AGG, MODE -> knownType;
                    default -> null;
                };
        };
    }

    private static @Nullable List<DataType> resolveTwoArguments(
            AggregateFunction function, DataType first, DataType second) {
        if (function.getFamily() == Family.REGRESSION) {
            return acceptsDouble(first) && acceptsDouble(second) ? List.of(DataType.DOUBLE, DataType.DOUBLE) : null;
        }
        return switch (function) {
            case STRING_AGG -> {
                DataType common = first.kind() == TypeKind.BYTEA || second.kind() == TypeKind.BYTEA
                        ? DataType.BYTEA
                        : DataType.TEXT.withCollation((first.findCollation() != null ? first : second).findCollation());
                yield acceptsString(first, common) && acceptsString(second, common) ? List.of(common, common) : null;
            }
            case JSON_OBJECT_AGG, JSONB_OBJECT_AGG -> List.of(resolveUnknown(first), resolveUnknown(second));
            case PERCENTILE_CONT, PERCENTILE_DISC -> resolvePercentile(function, first, second);
            default -> null;
        };
    }

    private static @Nullable List<DataType> resolvePercentile(
            AggregateFunction function, DataType value, DataType fraction) {
        boolean isArray = fraction.kind() == TypeKind.ARRAY;
        if (!acceptsDouble(isArray ? fraction.getElementType() : fraction)) {
            return null;
        }
        DataType fractionType = isArray ? DataType.ofArray(DataType.DOUBLE) : DataType.DOUBLE;
        if (function == AggregateFunction.PERCENTILE_DISC) {
            return List.of(resolveUnknown(value), fractionType);
        }
        if (value.kind() == TypeKind.INTERVAL || value.kind() == TypeKind.TIME) {
            return List.of(DataType.INTERVAL, fractionType);
        }
        return acceptsDouble(value) ? List.of(DataType.DOUBLE, fractionType) : null;
    }

    private static DataType resolveUnknown(DataType type) {
        return type.kind() == TypeKind.UNKNOWN ? DataType.TEXT : type;
    }

    private static boolean isNumber(TypeKind kind) {
        return kind.isInteger() || kind.isFloatingPoint() || kind == TypeKind.NUMERIC;
    }

    private static boolean acceptsDouble(DataType type) {
        return isNumber(type.kind()) || type.kind() == TypeKind.UNKNOWN;
    }

    private static boolean acceptsString(DataType type, DataType target) {
        return type.kind() == TypeKind.UNKNOWN
                || (target.kind() == TypeKind.BYTEA
                        ? type.kind() == TypeKind.BYTEA
                        : type.kind().isString());
    }
}
