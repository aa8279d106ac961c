package io.livemirror.cluster.source.host;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node's new replicas are warm, on the log thread. They do all the work of a replica while no query waits for
 * them. They are warm after a <em>quiet window</em>, in which that work needed no restore, no first scan of a cached aggregate, few
 * reads into the buffer pool and little compilation. journal/decisions/planned-restarts.md has the measurements.
 */
final class WarmUpMonitor {
    /** A dashboard is cached from its second run, so this spans three runs at an interval of a second. */
    static final long WINDOW_MICROS = TimeUnit.SECONDS.toMicros(3);

    /** New kinds of queries can keep the compilers busy for ever. */
    static final long COMPILATION_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(30);

    static final long TIMEOUT_MICROS = TimeUnit.MINUTES.toMicros(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpMonitor.class);
    private static final long SAMPLE_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(250);
    private static final double MAX_COMPILING_THREAD_COUNT = 0.5;

    /** A warm pool still reads the files that are new. */
    private static final double MAX_LOADED_POOL_SHARE = 0.05;

    private static final long NEGLIGIBLE_LOADED_BYTES = 32 << 20;

    private record Sample(long micros, WarmUpWork work) {}

    private final Deque<Sample> window = new ArrayDeque<>();
    private Supplier<WarmUpWork> meter = () -> WarmUpWork.NONE;
    private long nextSampleMicros = Long.MIN_VALUE;
    private long firstWorkMicros = Long.MAX_VALUE;
    private long quietStartMicros = Long.MIN_VALUE;
    private boolean isCodeWarm;

    void setMeter(Supplier<WarmUpWork> newMeter) {
        meter = newMeter;
    }

    boolean isSampleDue(long nowMicros) {
        return nowMicros >= nextSampleMicros;
    }

    /**
     * Returns whether replicas in {@code states} give the node its usual work. Its compilers are also idle while most replicas wait for
     * a leader, but a few sources without a quorum must not keep the others cold.
     */
    static boolean isWorking(List<ReplicaState> states) {
        return states.stream().noneMatch(ReplicaState::isRebuilding)
                && Collections.frequency(states, ReplicaState.WAITING)
                        <= states.stream().filter(ReplicaState::isUpToDate).count();
    }

    /** {@code isWorking} means that the node has a voter, and that {@link #isWorking} holds for its replicas. */
    void addSample(long nowMicros, boolean isWorking) {
        nextSampleMicros = nowMicros + SAMPLE_INTERVAL_MICROS;
        if (!isWorking) {
            window.clear();
            return;
        }
        firstWorkMicros = Math.min(firstWorkMicros, nowMicros);
        Sample last = new Sample(nowMicros, meter.get());
        window.add(last);
        while (window.getFirst().micros <= nowMicros - WINDOW_MICROS) {
            evaluateWindow(window.removeFirst(), last);
        }
    }

    /** Returns whether the code that this node's members run has been compiled. */
    boolean isCodeWarm() {
        return isCodeWarm;
    }

    /** Returns whether a replica that has been up to date since {@code startMicros} is warm. */
    boolean hasWarmedUp(long startMicros, long nowMicros) {
        return quietStartMicros >= startMicros || nowMicros - startMicros > TIMEOUT_MICROS;
    }

    private void evaluateWindow(Sample first, Sample last) {
        double compilingThreadCount = 1000.0
                * (last.work.compilationMillis() - first.work.compilationMillis())
                / (last.micros - first.micros);
        if (!isCodeWarm
                && (compilingThreadCount < MAX_COMPILING_THREAD_COUNT
                        || last.micros - firstWorkMicros > COMPILATION_TIMEOUT_MICROS)) {
            isCodeWarm = true;
            LOGGER.info(
                    "The code is warm after {} ms of work and {} ms of compilation",
                    (last.micros - firstWorkMicros) / 1000,
                    last.work.compilationMillis());
        }
        boolean isPoolWarm = last.work.isPoolFull()
                || last.work.poolLoadedBytes() - first.work.poolLoadedBytes()
                        < NEGLIGIBLE_LOADED_BYTES + MAX_LOADED_POOL_SHARE * last.work.poolUsedBytes();
        if (isCodeWarm && isPoolWarm && !last.work.hasIncompleteAggregates()) {
            quietStartMicros = first.micros;
        }
    }
}
