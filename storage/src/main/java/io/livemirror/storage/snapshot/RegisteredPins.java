package io.livemirror.storage.snapshot;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The open pins of one source. Hundreds can belong to idle cursors, so those are captured once, and again only after one of
 * them has changed. Readers take no lock. Thread-safe.
 */
final class RegisteredPins {
    private static final int MAX_RECENT_COUNT = 16;

    private final Set<Pin> recentPins = ConcurrentHashMap.newKeySet();
    private final Set<Pin> cachedPins = ConcurrentHashMap.newKeySet();
    private PinSet cachedCapture = new PinSet(null, List.of());
    private volatile boolean isCacheStale;

    void addPin(Pin pin) {
        recentPins.add(pin);
    }

    void removePin(Pin pin) {
        if (!recentPins.remove(pin)) {
            cachedPins.remove(pin);
            isCacheStale = true;
        }
    }

    /** Must follow each change of a pin's tables. */
    void recordChange(Pin pin) {
        if (cachedPins.contains(pin)) {
            isCacheStale = true;
        }
    }

    /** Returns the pins of queries, and with {@code includesJobs} those of background jobs too. */
    synchronized PinSet capturePins(boolean includesJobs) {
        if (recentPins.size() > MAX_RECENT_COUNT) {
            for (Pin pin : recentPins) {
                if (!pin.isForJob && pin.getVersionNumber() != PinSet.UNKNOWN_VERSION) {
                    // Whichever of this and removePin does not find the pin among the recent ones removes it from the
                    // cache.
                    cachedPins.add(pin);
                    removePin(pin);
                    isCacheStale = true;
                }
            }
        }
        if (isCacheStale) {
            isCacheStale = false;
            try {
                cachedCapture = new PinSet(null, List.copyOf(cachedPins));
            } catch (OutOfMemoryError e) {
                isCacheStale = true;
                throw e;
            }
        }
        return new PinSet(
                cachedCapture,
                recentPins.stream().filter(pin -> includesJobs || !pin.isForJob).toList());
    }
}
