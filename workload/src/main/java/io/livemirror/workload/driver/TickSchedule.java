package io.livemirror.workload.driver;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which thread sends which source on each tick. A thread sends its own sources first, and then those that other
 * threads have not reached, so a large transaction or a preempted thread delays only one source. Thread-safe.
 */
final class TickSchedule {
    private static final long CLAIMED = Long.MAX_VALUE;

    private final long startMicros;
    private final long tickMicros;
    private final long[] phaseMicros;
    private final AtomicLongArray dueMicros;
    private final List<List<Integer>> feedIndexesByThread;

    /**
     * Assigns each feed, in order, to the thread with the lowest sum of {@code rates}.
     *
     * @param phaseMicros each feed's offset within a tick
     */
    TickSchedule(double[] rates, long[] phaseMicros, int threadCount, long startMicros, long tickMicros) {
        this.startMicros = startMicros;
        this.tickMicros = tickMicros;
        this.phaseMicros = phaseMicros;
        dueMicros = new AtomicLongArray(rates.length);
        feedIndexesByThread = Stream.<List<Integer>>generate(ArrayList::new)
                .limit(threadCount)
                .toList();
        Comparator<List<Integer>> byRate = Comparator.comparingDouble(
                indexes -> indexes.stream().mapToDouble(index -> rates[index]).sum());
        for (int feedIndex = 0; feedIndex < rates.length; feedIndex++) {
            Collections.min(feedIndexesByThread, byRate).add(feedIndex);
        }
    }

    /** Returns all feeds in the order in which a thread visits them: its own, then each other thread's from the end. */
    int[] listFeedIndexes(int threadIndex) {
        int threadCount = feedIndexesByThread.size();
        return IntStream.range(0, threadCount)
                .mapToObj(offset -> offset == 0
                        ? feedIndexesByThread.get(threadIndex)
                        : feedIndexesByThread
                                .get((threadIndex + offset) % threadCount)
                                .reversed())
                .flatMap(List::stream)
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Returns whether the feed is due and no other thread has it. The caller must then call {@link #releaseFeed}. */
    boolean claimFeed(int feedIndex, long nowMicros) {
        long due = dueMicros.get(feedIndex);
        return due <= nowMicros && dueMicros.compareAndSet(feedIndex, due, CLAIMED);
    }

    void releaseFeed(int feedIndex, long nextDueMicros) {
        dueMicros.set(feedIndex, nextDueMicros);
    }

    /** Returns the earliest next tick of a thread's own feeds. */
    long findNextPass(int threadIndex, long nowMicros) {
        long passMicros = nowMicros + tickMicros;
        for (int feedIndex : feedIndexesByThread.get(threadIndex)) {
            passMicros = Math.min(passMicros, findNextTick(feedIndex, nowMicros));
        }
        return passMicros;
    }

    long findNextTick(int feedIndex, long nowMicros) {
        return nowMicros + tickMicros - Math.floorMod(nowMicros - startMicros - phaseMicros[feedIndex], tickMicros);
    }
}
