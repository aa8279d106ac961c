package io.livemirror.query;

import java.util.concurrent.atomic.AtomicInteger;

/** Limits a gateway's hedges to a share of its short fragments, so that they cannot double an overload. Thread-safe. */
final class HedgeBudget {
    private static final int FRAGMENTS_PER_HEDGE = 4;
    private static final int MAX_CREDIT = 64 * FRAGMENTS_PER_HEDGE;

    private final AtomicInteger credit = new AtomicInteger(MAX_CREDIT);

    void recordFragments(int fragmentCount) {
        credit.updateAndGet(previous -> Math.min(MAX_CREDIT, previous + fragmentCount));
    }

    boolean tryStartHedge() {
        return credit.getAndUpdate(
                        previous -> previous < FRAGMENTS_PER_HEDGE ? previous : previous - FRAGMENTS_PER_HEDGE)
                >= FRAGMENTS_PER_HEDGE;
    }
}
