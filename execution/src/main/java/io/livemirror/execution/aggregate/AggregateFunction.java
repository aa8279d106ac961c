package io.livemirror.execution.aggregate;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The aggregate functions. The SQL name of each is its lower-case name. */
enum AggregateFunction {
    COUNT(Family.COUNT),
    SUM(Family.SUM),
    AVG(Family.SUM),
    MIN(Family.EXTREMUM),
    MAX(Family.EXTREMUM),
    BOOL_AND(Family.BOOLEAN),
    EVERY(Family.BOOLEAN),
    BOOL_OR(Family.BOOLEAN),
    BIT_AND(Family.BITWISE),
    BIT_OR(Family.BITWISE),
    BIT_XOR(Family.BITWISE),
    ANY_VALUE(Family.ANY_VALUE),
    APPROX_COUNT_DISTINCT(Family.SKETCH),
    VARIANCE(Family.VARIANCE),
    VAR_SAMP(Family.VARIANCE),
    VAR_POP(Family.VARIANCE),
    STDDEV(Family.VARIANCE),
    STDDEV_SAMP(Family.VARIANCE),
    STDDEV_POP(Family.VARIANCE),
    CORR(Family.REGRESSION),
    COVAR_POP(Family.REGRESSION),
    COVAR_SAMP(Family.REGRESSION),
    REGR_COUNT(Family.REGRESSION),
    REGR_AVGX(Family.REGRESSION),
    REGR_AVGY(Family.REGRESSION),
    REGR_SXX(Family.REGRESSION),
    REGR_SYY(Family.REGRESSION),
    REGR_SXY(Family.REGRESSION),
    REGR_SLOPE(Family.REGRESSION),
    REGR_INTERCEPT(Family.REGRESSION),
    REGR_R2(Family.REGRESSION),
    STRING_AGG(Family.COLLECTION),
    ARRAY_AGG(Family.COLLECTION),
    JSON_AGG(Family.COLLECTION),
    JSONB_AGG(Family.COLLECTION),
    JSON_OBJECT_AGG(Family.COLLECTION),
    JSONB_OBJECT_AGG(Family.COLLECTION),
    PERCENTILE_CONT(Family.ORDERED_SET),
    PERCENTILE_DISC(Family.ORDERED_SET),
    MODE(Family.ORDERED_SET),
    HISTOGRAM_COUNT(Family.HISTOGRAM),
    HISTOGRAM_PERCENTILE_CONT(Family.HISTOGRAM),
    HISTOGRAM_PERCENTILE_DISC(Family.HISTOGRAM);

    /** Functions that share their type rules and their state. */
    enum Family {
        COUNT,
        SUM,
        EXTREMUM,
        BOOLEAN,
        BITWISE,
        ANY_VALUE,
        SKETCH,
        VARIANCE,
        REGRESSION,
        COLLECTION,
        ORDERED_SET,
        /** Only the planner calls these. */
        HISTOGRAM
    }

    private static final Map<String, AggregateFunction> BY_NAME = Arrays.stream(values())
            .collect(Collectors.toMap(function -> function.name().toLowerCase(Locale.ROOT), Function.identity()));

    private final Family family;

    AggregateFunction(Family family) {
        this.family = family;
    }

    static @Nullable AggregateFunction findByName(String name) {
        return BY_NAME.get(name);
    }

    static AggregateFunction getByName(String name) {
        AggregateFunction function = findByName(name);
        if (function == null) {
            throw new IllegalArgumentException("name=" + name + " is not an aggregate function");
        }
        return function;
    }

    Family getFamily() {
        return family;
    }

    boolean isPopulationStatistic() {
        return this == VAR_POP || this == STDDEV_POP;
    }

    boolean isStandardDeviation() {
        return this == STDDEV || this == STDDEV_SAMP || this == STDDEV_POP;
    }
}
