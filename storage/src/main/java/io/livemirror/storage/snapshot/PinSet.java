package io.livemirror.storage.snapshot;

import io.livemirror.storage.memory.PairArray;
import java.util.Arrays;
import java.util.Collection;

/** The pins of a source at one moment. Any later pin has the horizon and the version of that moment, or later ones. */
public final class PinSet {
    /** The version number of a pin that is being registered, and may get any version. */
    static final long UNKNOWN_VERSION = -1;

    /** The timestamp and the version number of each pin. */
    private final PairArray pins = new PairArray(8);

    PinSet(Collection<Pin> registered) {
        for (Pin pin : registered) {
            pins.addPair(pin.getTimestamp(), pin.getVersionNumber());
        }
        // The list of each row group is then already in order.
        pins.sortByKey();
    }

    /** Returns whether a pin has a version from {@code firstVersionNumber} to {@code endVersionNumber}, exclusive. */
    boolean hasPinInVersions(long firstVersionNumber, long endVersionNumber) {
        for (int index = 0; index < pins.getSize(); index++) {
            if (isInVersions(index, firstVersionNumber, endVersionNumber)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the ascending, distinct timestamps below {@code limitTimestamp} of the pins in a range of versions. */
    public long[] listTimestamps(long limitTimestamp, long firstVersionNumber, long endVersionNumber) {
        long[] selected = new long[pins.getSize()];
        int count = 0;
        for (int index = 0; index < selected.length; index++) {
            if (pins.getKey(index) < limitTimestamp && isInVersions(index, firstVersionNumber, endVersionNumber)) {
                selected[count++] = pins.getKey(index);
            }
        }
        Arrays.sort(selected, 0, count);
        int distinctCount = 0;
        for (int index = 0; index < count; index++) {
            if (index == 0 || selected[index] != selected[distinctCount - 1]) {
                selected[distinctCount++] = selected[index];
            }
        }
        return Arrays.copyOf(selected, distinctCount);
    }

    private boolean isInVersions(int index, long firstVersionNumber, long endVersionNumber) {
        long number = pins.getValue(index);
        return number == UNKNOWN_VERSION || (number >= firstVersionNumber && number < endVersionNumber);
    }
}
