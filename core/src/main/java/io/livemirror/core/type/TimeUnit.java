package io.livemirror.core.type;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A unit of intervals, {@code date_trunc} and {@code extract}, from the smallest to the largest. */
public enum TimeUnit {
    MICROSECOND(1, 0, "us usec usecs usecond useconds microsecon"),
    MILLISECOND(1000, 0, "ms msec msecs msecond mseconds millisecon"),
    SECOND(DateTimes.MICROS_PER_SECOND, 0, "s sec secs second seconds"),
    MINUTE(DateTimes.MICROS_PER_MINUTE, 0, "m min mins minute minutes"),
    HOUR(DateTimes.MICROS_PER_HOUR, 0, "h hr hrs hour hours"),
    DAY(DateTimes.MICROS_PER_DAY, 0, "d day days"),
    WEEK(7 * DateTimes.MICROS_PER_DAY, 0, "w week weeks"),
    MONTH(0, 1, "mon mons month months"),
    QUARTER(0, 3, "qtr quarter"),
    YEAR(0, 12, "y yr yrs year years"),
    DECADE(0, 120, "dec decs decade decades"),
    CENTURY(0, 1200, "c cent century centuries"),
    MILLENNIUM(0, 12000, "mil mils millennia millennium");

    /** PostgreSQL compares only this many characters of a unit's name. */
    private static final int SIGNIFICANT_LENGTH = 10;

    private static final Map<String, TimeUnit> UNITS_BY_NAME = new HashMap<>();

    static {
        for (TimeUnit unit : values()) {
            for (String name : unit.names.split(" ", -1)) {
                UNITS_BY_NAME.put(name, unit);
            }
        }
    }

    private final long micros;
    private final int months;
    private final String names;

    TimeUnit(long micros, int months, String names) {
        this.micros = micros;
        this.months = months;
        this.names = names;
    }

    public static @Nullable TimeUnit findByName(String name) {
        return UNITS_BY_NAME.get(
                name.substring(0, Math.min(name.length(), SIGNIFICANT_LENGTH)).toLowerCase(Locale.ROOT));
    }

    /** Returns the length of a unit up to a week, otherwise 0. */
    public long getMicros() {
        return micros;
    }

    /** Returns the length of a unit from a month, otherwise 0. */
    public int getMonths() {
        return months;
    }
}
