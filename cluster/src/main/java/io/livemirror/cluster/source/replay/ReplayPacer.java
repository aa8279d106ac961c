package io.livemirror.cluster.source.replay;

import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.cluster.source.watermark.WatermarkTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this node's replicas from advancing faster than the cluster's oldest {@linkplain StarvationDetector starved}
 * source. No default snapshot can read what they would apply, and they would have to keep its history. Senders are
 * acknowledged after replay, so their windows pass the delay on to the log and the network. For the log thread.
 */
public final class ReplayPacer {
    private static final long UPDATE_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(25);

    /** A source may lead the starved one by this much, times that one's speed if it is above 1. */
    private static final long MAX_LEAD_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

    /** A younger entry is never delayed, because queries that exclude the starved source can use it. */
    private static final long MIN_DELAYED_AGE_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    /** The delays themselves end a starvation, so they are lifted gradually, over this time. */
    private static final long RELEASE_MICROS = TimeUnit.SECONDS.toMicros(1);

    private static final double RELEASE_SPEED_FACTOR = 8;
    private static final double SPEED_SMOOTHING_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

    private final WatermarkTable watermarks;
    private final SteadyClock clock;
    private final Map<Integer, Limit> limitsBySourceId = new LinkedHashMap<>();
    private @Nullable SourceWatermark starved;
    private long lastStarvationMicros;
    private long lastUpdateMicros;

    /** The advance of the starved source's watermark per unit of time. */
    private double speed;

    /** The watermark up to which a source may replay, although it leads by more than {@link #MAX_LEAD_MICROS}. */
    private static final class Limit {
        long watermarkMicros;
        Runnable advanceListener = () -> {};

        Limit(long watermarkMicros) {
            this.watermarkMicros = watermarkMicros;
        }
    }

    public ReplayPacer(WatermarkTable watermarks, SteadyClock clock) {
        this.watermarks = watermarks;
        this.clock = clock;
    }

    /** Advances the limits if that is due, and returns the nanoseconds until it must be called again. */
    public long runCycle() {
        long nowMicros = clock.getMicros();
        if (nowMicros - lastUpdateMicros >= UPDATE_INTERVAL_MICROS) {
            if (starved != null) {
                advanceLimits(starved, nowMicros);
            }
            selectStarvedSource(nowMicros);
            lastUpdateMicros = nowMicros;
        }
        return limitsBySourceId.isEmpty()
                ? Long.MAX_VALUE
                : TimeUnit.MICROSECONDS.toNanos(lastUpdateMicros + UPDATE_INTERVAL_MICROS - nowMicros);
    }

    boolean isActive() {
        return starved != null;
    }

    /**
     * Returns whether an entry that takes a source's watermark from {@code fromMicros} to {@code toMicros} may be replayed.
     * Otherwise {@code advanceListener} runs when the answer may have changed.
     */
    boolean tryAdmitEntry(int sourceId, long fromMicros, long toMicros, Runnable advanceListener) {
        if (starved == null || fromMicros <= starved.watermarkMicros() + MAX_LEAD_MICROS * Math.max(1, speed)) {
            return true;
        }
        watermarks.noteDemand();
        Limit limit = limitsBySourceId.computeIfAbsent(sourceId, _ -> new Limit(fromMicros));
        if (toMicros > clock.getWallMicros() - MIN_DELAYED_AGE_MICROS) {
            limit.watermarkMicros = toMicros;
        }
        limit.advanceListener = advanceListener;
        if (fromMicros <= limit.watermarkMicros) {
            return true;
        }
        // The sender follows the most advanced replica, so delaying another one would only grow its backlog.
        SourceWatermark source = watermarks.getCurrentView().findSource(sourceId);
        return source != null && fromMicros < source.watermarkMicros();
    }

    private void advanceLimits(SourceWatermark previous, long nowMicros) {

        long elapsedMicros = nowMicros - lastUpdateMicros;
        SourceWatermark current = watermarks.getCurrentView().findSource(previous.sourceId());
        if (current != null && !current.finished()) {
            long advanceMicros = Math.max(0, current.watermarkMicros() - previous.watermarkMicros());
            speed = (speed * SPEED_SMOOTHING_MICROS + advanceMicros) / (SPEED_SMOOTHING_MICROS + elapsedMicros);
            starved = current;
        }
        long advanceMicros = (long) (elapsedMicros * computeLimitSpeed());
        for (Limit limit : limitsBySourceId.values()) {
            limit.watermarkMicros += advanceMicros;
            limit.advanceListener.run();
        }
    }

    /** A lead shrinks, but the lag of its source grows only while that of the starved source does. */
    private double computeLimitSpeed() {
        double releasedFraction = (double) (lastUpdateMicros - lastStarvationMicros) / RELEASE_MICROS;
        return (speed < 1 ? speed : 1 + speed) / 2 * Math.pow(RELEASE_SPEED_FACTOR, releasedFraction);
    }

    private void selectStarvedSource(long nowMicros) {
        SourceWatermark oldest = watermarks.findOldestStarvedSource();
        if (oldest != null) {
            speed = starved == null ? 1 : speed;
            starved = oldest;
            lastStarvationMicros = nowMicros;
        } else if (nowMicros - lastStarvationMicros > RELEASE_MICROS) {
            starved = null;
            limitsBySourceId.clear();
        }
    }
}
