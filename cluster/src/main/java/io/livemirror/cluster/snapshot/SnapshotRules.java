package io.livemirror.cluster.snapshot;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.catalog.SilentSource;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.time.Clock;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which snapshot one gateway may use with a view of the watermarks. It never waits. Thread-safe. */
public final class SnapshotRules {
    /** How long a query waits for a source whose serving replicas are all unreachable or recovering. */
    public static final long REPLICA_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A source that was just created normally has a watermark within milliseconds. */
    private static final long JOIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A live source that is at most this far behind the others' snapshot is waited for. */
    private static final long MAX_AWAITED_GAP_MICROS = TimeUnit.SECONDS.toMicros(3);

    /**
     * A source whose clock is ahead by more than this, or than half of the limit, has an unknown lag: its timestamps look
     * fresh however long they took to arrive.
     */
    private static final long MAX_SKEW_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    /** Delayed reports make the cluster's clock look slow. */
    private static final long MAX_CLOCK_LEAD_MICROS = 1_000_000;

    /** How much older than necessary a snapshot may be, so that it is also one of the sources that its query does not read. */
    private static final long MAX_ALIGNMENT_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    private final Clock clock;
    private final SnapshotFloors floors = new SnapshotFloors();

    /** A snapshot, or the reason why there is none yet. */
    public sealed interface Decision {}

    /** The snapshot to use. */
    public record Accepted(ReadTimestamps timestamps) implements Decision {}

    /** The query fails with this error unless a later view is accepted within {@code timeoutNanos} of its start. */
    public record Refused(SqlState state, String message, long timeoutNanos) implements Decision {}

    public SnapshotRules(Clock clock) {
        this.clock = clock;
    }

    /** Returns the sources that a query with {@code options} reads. */
    public static List<SourceDefinition> selectSources(Catalog catalog, SnapshotOptions options) {
        checkSourcesExist(catalog, options.sourceNames(), "snapshot_sources");
        checkSourcesExist(catalog, options.excludedSourceNames(), "excluded_sources");
        // Naming a staged source is the way to inspect it before it is activated.
        List<SourceDefinition> sources = new ArrayList<>(catalog.sources().size());
        for (SourceDefinition source : catalog.sources().values()) {
            if ((options.sourceNames().isEmpty()
                            ? !source.staged()
                            : options.sourceNames().contains(source.name()))
                    && !options.excludedSourceNames().contains(source.name())) {
                sources.add(source);
            }
        }
        return Collections.unmodifiableList(sources);
    }

    /** Returns whether no watermark limits a snapshot of {@code sources}, so that none proves the catalog current. */
    public static boolean areFinished(List<SourceDefinition> sources, WatermarkView view) {
        return sources.stream().allMatch(source -> getWatermark(source, view) == SourceWatermark.FINISHED_WATERMARK);
    }

    /** Like the other method, for a query that reads all the sources that {@code options} select. */
    public Decision chooseSnapshot(
            Catalog catalog, List<SourceDefinition> sources, SnapshotOptions options, WatermarkView view) {
        return chooseSnapshot(catalog, sources, sources, options, view);
    }

    /**
     * Chooses the newest timestamp that {@code sources} have all applied, apart from the late ones that {@code options} allow.
     *
     * @param selectedSources those that {@code options} select
     * @param sources those of them that the query can read
     */
    public Decision chooseSnapshot(
            Catalog catalog,
            List<SourceDefinition> selectedSources,
            List<SourceDefinition> sources,
            SnapshotOptions options,
            WatermarkView view) {
        if (catalog.version() < view.getCatalogVersion()) {
            return new Refused(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "this node has catalog version %d, and cannot load version %d, which the sources have saved"
                            .formatted(catalog.version(), view.getCatalogVersion()),
                    getReplicaTimeout(options));
        }
        if (options.hasAsOfTimestamp()) {
            return acceptPastSnapshot(sources, options, view);
        }
        Decision common = chooseCommonSnapshot(catalog, selectedSources, sources, options, view);
        return common instanceof Refused refusal
                        && options.maxLateSourceCount() > 0
                        && options.hasStalenessLimit()
                        && catalog.features().hasLevel5()
                ? chooseWithLateSources(catalog, selectedSources, sources, options, view, refusal)
                : common;
    }

    private Decision chooseWithLateSources(
            Catalog catalog,
            List<SourceDefinition> selectedSources,
            List<SourceDefinition> sources,
            SnapshotOptions options,
            WatermarkView view,
            Refused commonRefusal) {
        long oldestMicros = Math.max(
                view.getHorizonMicros(),
                options.earlierReads().computeFloor(sources).requiredMicros());
        Map<Integer, Long> lateMicros = new HashMap<>();
        List<SourceDefinition> currentSources = new ArrayList<>();
        for (SourceDefinition source : sources) {
            long micros = Math.max(getWatermark(source, view), floors.findReadMicros(List.of(source)));
            boolean mayBeLate = getWatermark(source, view) != SourceWatermark.NO_WATERMARK
                    && micros != SourceWatermark.FINISHED_WATERMARK
                    && micros >= options.minTimestampMicros();
            if (mayBeLate
                    && (micros < oldestMicros || findUnmetSetting(List.of(source), micros, options, view) != null)) {
                lateMicros.put(source.id(), micros);
            } else {
                currentSources.add(source);
            }
        }
        if (lateMicros.size() > options.maxLateSourceCount()) {
            return new Refused(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "%s; %d sources are late, which exceeds max_late_sources=%d"
                            .formatted(commonRefusal.message(), lateMicros.size(), options.maxLateSourceCount()),
                    TimeUnit.MICROSECONDS.toNanos(options.stalenessWaitMicros()));
        }
        if (lateMicros.isEmpty()) {
            return commonRefusal;
        }
        Decision decision = currentSources.isEmpty()
                ? new Accepted(new ReadTimestamps(Collections.max(lateMicros.values())))
                : chooseCommonSnapshot(catalog, selectedSources, currentSources, options, view);
        if (!(decision instanceof Accepted accepted)) {
            return decision;
        }
        ReadTimestamps timestamps = new ReadTimestamps(accepted.timestamps.snapshotMicros(), Map.copyOf(lateMicros));
        floors.recordRead(sources, timestamps);
        return new Accepted(timestamps);
    }

    private Decision chooseCommonSnapshot(
            Catalog catalog,
            List<SourceDefinition> selectedSources,
            List<SourceDefinition> sources,
            SnapshotOptions options,
            WatermarkView view) {
        long appliedMicros = SourceWatermark.FINISHED_WATERMARK;
        for (SourceDefinition source : sources) {
            appliedMicros = Math.min(appliedMicros, getWatermark(source, view));
        }
        boolean readsAll = sources.size() == selectedSources.size();
        if (!readsAll) {
            appliedMicros = alignWithFreshSources(appliedMicros, selectedSources, options, view);
        }

        // Finished sources are complete at any time.
        boolean isFinished = appliedMicros == SourceWatermark.FINISHED_WATERMARK;
        long timestampMicros = Math.max(
                isFinished
                        ? Math.max(
                                getCurrentMicros(view),
                                Math.max(view.getHorizonMicros(), findLastCommit(sources, view)))
                        : appliedMicros,
                Math.max(floors.findReadMicros(sources), isFinished ? options.joinTimestampMicros() : Long.MIN_VALUE));
        SnapshotFloors.Floor floor = floors.findFloor(sources, options)
                .raiseTo(new SnapshotFloors.Floor(options.joinTimestampMicros(), options.joinTimestampMicros()))
                .raiseTo(options.earlierReads().computeFloor(sources));
        OptionalLong heldMicros = findHeldSnapshot(catalog, sources, floor.requiredMicros(), timestampMicros, view);
        timestampMicros = heldMicros.orElse(timestampMicros);

        Refused refusal = findUnreadySource(
                sources,
                timestampMicros,
                heldMicros.isPresent() ? new SnapshotFloors.Floor(timestampMicros, timestampMicros) : floor,
                heldMicros.orElse(view.getHorizonMicros()),
                options,
                view);
        if (refusal == null) {
            refusal = findUnmetSetting(sources, timestampMicros, options, view);
        }
        if (refusal != null) {
            return refusal;
        }
        ReadTimestamps timestamps = new ReadTimestamps(timestampMicros);
        if (readsAll) {
            floors.recordSnapshot(
                    sources,
                    options,
                    new SnapshotFloors.Floor(
                            isFinished ? findLastCommit(sources, view) : timestampMicros, timestampMicros),
                    view.getHorizonMicros());
        } else {
            floors.recordRead(sources, timestamps);
        }
        return new Accepted(timestamps);
    }

    /**
     * Lowers {@code appliedMicros} to the watermarks of the fresh sources that the query does not read. A session's queries of different sources then
     * have increasing snapshots without waiting for each other's.
     */
    private static long alignWithFreshSources(
            long appliedMicros, List<SourceDefinition> selectedSources, SnapshotOptions options, WatermarkView view) {
        long newestMicros = appliedMicros == SourceWatermark.FINISHED_WATERMARK
                ? view.getClusterMicros()
                : Math.max(appliedMicros, view.getClusterMicros());
        long oldestMicros = Math.max(
                view.getHorizonMicros(),
                newestMicros
                        - (options.hasStalenessLimit()
                                ? Math.min(MAX_ALIGNMENT_MICROS, options.maxStalenessMicros() / 2)
                                : MAX_ALIGNMENT_MICROS));
        long alignedMicros = appliedMicros;
        for (SourceDefinition source : selectedSources) {
            long micros = getWatermark(source, view);
            alignedMicros = micros >= oldestMicros ? Math.min(alignedMicros, micros) : alignedMicros;
        }
        return alignedMicros;
    }

    /**
     * Below the horizon, the sources that are ahead of {@code appliedMicros} have only the snapshots that the catalog holds for silent sources. This
     * returns the oldest one of {@code sources}, because a later one can be released while that source is still behind.
     */
    private static OptionalLong findHeldSnapshot(
            Catalog catalog,
            List<SourceDefinition> sources,
            long requiredMicros,
            long appliedMicros,
            WatermarkView view) {
        return catalog.silentSources().isEmpty()
                        || (view.getHorizonMicros() != SourceWatermark.NO_WATERMARK
                                && appliedMicros >= view.getHorizonMicros())
                        || sources.stream().allMatch(source -> getWatermark(source, view) <= appliedMicros)
                ? OptionalLong.empty()
                : sources.stream()
                        .flatMap(source ->
                                Stream.ofNullable(catalog.silentSources().get(source.id())))
                        .mapToLong(SilentSource::snapshotMicros)
                        .filter(micros -> micros != SilentSource.NO_SNAPSHOT
                                && micros >= requiredMicros
                                && micros <= appliedMicros)
                        .min();
    }

    /** Later snapshots are never older, so this node's clock may lead the cluster's only by {@link #MAX_CLOCK_LEAD_MICROS}. */
    private long getCurrentMicros(WatermarkView view) {
        return Math.min(clock.getWallMicros(), view.getClusterMicros() + MAX_CLOCK_LEAD_MICROS);
    }

    public static boolean hasNewerSnapshot(List<SourceDefinition> sources, long timestampMicros, WatermarkView view) {
        return sources.stream().allMatch(source -> getWatermark(source, view) > timestampMicros);
    }

    public static boolean isBehindOthers(
            SourceDefinition source, List<SourceDefinition> sources, long timestampMicros, WatermarkView view) {
        return getWatermark(source, view) <= timestampMicros
                && sources.stream().anyMatch(other -> getWatermark(other, view) > timestampMicros);
    }

    public static String describeUnappliedSnapshot(SourceDefinition source, long timestampMicros) {
        return "source \"%s\" has no reachable replica that has applied the snapshot at %s"
                .formatted(source.name(), formatTimestamp(timestampMicros));
    }

    /** Finds a source that lacks a watermark only because no replica has applied its first saved transaction yet. */
    public static @Nullable Refused findUnappliedSource(
            List<SourceDefinition> sources,
            SnapshotOptions options,
            WatermarkView view,
            IntPredicate hasSavedTransaction) {
        return sources.stream()
                .filter(source -> view.findSource(source.id()) != null
                        && getWatermark(source, view) == SourceWatermark.NO_WATERMARK
                        && hasSavedTransaction.test(source.id()))
                .findFirst()
                .map(source -> createUnready(
                        source,
                        "has no watermark: no replica has applied its first transaction yet",
                        getReplicaTimeout(options)))
                .orElse(null);
    }

    public static @Nullable Refused findUnmetSetting(
            List<SourceDefinition> sources, long timestampMicros, SnapshotOptions options, WatermarkView view) {
        if (timestampMicros < options.minTimestampMicros()) {
            return new Refused(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the transaction's snapshot at %s is before min_snapshot_timestamp"
                            .formatted(formatTimestamp(timestampMicros)),
                    Long.MAX_VALUE);
        }
        if (!options.hasStalenessLimit()) {
            return null;
        }
        long limitMicros = options.maxStalenessMicros();
        WatermarkView.Lag lag =
                view.computeLag(sources.stream().mapToInt(SourceDefinition::id).toArray(), timestampMicros);
        boolean isLagUnknown = lag.clockSkewMicros() > Math.min(limitMicros / 2, MAX_SKEW_MICROS);
        if (lag.lagMicros() <= limitMicros && !isLagUnknown) {
            return null;
        }
        StringBuilder message = new StringBuilder(
                lag.lagMicros() <= limitMicros
                        ? "the snapshot's lag is unknown, and may exceed"
                        : "the snapshot is too stale: lag=%s exceeds".formatted(formatMillis(lag.lagMicros())));
        message.append(" max_staleness=").append(formatMillis(limitMicros));
        message.append("; the slowest source is \"%s\"".formatted(findName(sources, lag.slowestSourceId())));
        if (isLagUnknown) {
            message.append("; clock skew: the clock of source \"%s\" is at least %s ahead of the cluster's"
                    .formatted(findName(sources, lag.mostAdvancedSourceId()), formatMillis(lag.clockSkewMicros())));
        } else if (-lag.clockSkewMicros() > limitMicros / 4) {
            message.append("; clock skew or a backlog at the senders: the cluster's clock is %s ahead of every source's"
                    .formatted(formatMillis(-lag.clockSkewMicros())));
        }
        return new Refused(
                SqlState.SNAPSHOT_TOO_OLD,
                message.toString(),
                TimeUnit.MICROSECONDS.toNanos(options.stalenessWaitMicros()));
    }

    /** Fails if {@code options} exclude the timestamp of {@code snapshot}. Its age counts from the latest clock, as any lag does. */
    public static void checkNamedSnapshot(
            NamedSnapshot snapshot, List<SourceDefinition> sources, SnapshotOptions options, WatermarkView view) {
        long nowMicros = sources.stream()
                .mapToLong(source -> getWatermark(source, view))
                .filter(micros -> micros != SourceWatermark.FINISHED_WATERMARK)
                .reduce(Math.max(view.getClusterMicros(), Clock.SYSTEM.getWallMicros()), Math::max);
        long timestampMicros = snapshot.timestampMicros();
        if (timestampMicros < options.minTimestampMicros()
                || (options.hasAsOfTimestamp() && options.asOfTimestampMicros() != timestampMicros)) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "snapshot \"%s\" is at %s, which min_snapshot_timestamp or as_of_timestamp excludes"
                            .formatted(snapshot.name(), formatTimestamp(timestampMicros)));
        }
        if (options.hasStalenessLimit() && nowMicros - timestampMicros > options.maxStalenessMicros()) {
            throw new LivemirrorException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "snapshot \"%s\" is too stale: lag=%s exceeds max_staleness=%s"
                            .formatted(
                                    snapshot.name(),
                                    formatMillis(nowMicros - timestampMicros),
                                    formatMillis(options.maxStalenessMicros())));
        }
    }

    /** The replicas refuse {@code as_of_timestamp} if its history is gone. */
    private static Decision acceptPastSnapshot(
            List<SourceDefinition> sources, SnapshotOptions options, WatermarkView view) {
        long timestampMicros = options.asOfTimestampMicros();
        for (SourceDefinition source : sources) {
            if (getWatermark(source, view) < timestampMicros) {
                return new Refused(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        describeUnappliedSnapshot(source, timestampMicros),
                        REPLICA_TIMEOUT_NANOS);
            }
        }
        Refused refusal = findUnmetSetting(sources, timestampMicros, options, view);
        return refusal == null
                ? new Accepted(new ReadTimestamps(timestampMicros))
                : new Refused(refusal.state, refusal.message, 0);
    }

    private @Nullable Refused findUnreadySource(
            List<SourceDefinition> sources,
            long timestampMicros,
            SnapshotFloors.Floor floor,
            long horizonMicros,
            SnapshotOptions options,
            WatermarkView view) {
        // A live source soon reaches a recent time of the clock. One that has not by now is not live.
        boolean awaitsPreferred = floor.preferredMicros() > getCurrentMicros(view) - MAX_AWAITED_GAP_MICROS
                && timestampMicros >= floor.preferredMicros() - MAX_AWAITED_GAP_MICROS;
        long oldestMicros = Math.max(horizonMicros, awaitsPreferred ? floor.preferredMicros() : floor.requiredMicros());
        for (SourceDefinition source : sources) {
            SourceWatermark watermark = view.findSource(source.id());
            if (watermark == null) {
                return createUnready(
                        source,
                        "has no watermark: none of its serving replicas has reported",
                        getReplicaTimeout(options));
            }
            if (watermark.watermarkMicros() == SourceWatermark.NO_WATERMARK) {
                return createUnready(
                        source, "has no watermark: it has sent no transaction or heartbeat", JOIN_TIMEOUT_NANOS);
            }
            // No horizon passes its own source's watermark, so only a more advanced source can refuse the timestamp.
            boolean isBehind = timestampMicros < floor.requiredMicros()
                    ? watermark.watermarkMicros() <= timestampMicros
                    : timestampMicros < oldestMicros && isBehindOthers(source, sources, timestampMicros, view);
            if (isBehind) {
                Refused stale = findUnmetSetting(sources, timestampMicros, options, view);
                boolean isClose = timestampMicros >= oldestMicros - MAX_AWAITED_GAP_MICROS;
                return stale != null && isClose
                        ? stale
                        : createUnready(
                                source,
                                "has not caught up with the other sources: its watermark is %s, and the oldest snapshot is %s"
                                        .formatted(
                                                formatTimestamp(watermark.watermarkMicros()),
                                                formatTimestamp(oldestMicros)),
                                JOIN_TIMEOUT_NANOS
                                        + (isClose ? TimeUnit.MICROSECONDS.toNanos(MAX_AWAITED_GAP_MICROS) : 0));
            }
        }
        return null;
    }

    private static long getReplicaTimeout(SnapshotOptions options) {
        return options.hasStalenessLimit() ? JOIN_TIMEOUT_NANOS : REPLICA_TIMEOUT_NANOS;
    }

    private static long findLastCommit(List<SourceDefinition> sources, WatermarkView view) {
        return sources.stream()
                .flatMap(source -> Stream.ofNullable(view.findSource(source.id())))
                .mapToLong(SourceWatermark::commitMicros)
                .max()
                .orElse(SourceWatermark.NO_WATERMARK);
    }

    private static long getWatermark(SourceDefinition source, WatermarkView view) {
        SourceWatermark watermark = view.findSource(source.id());
        return watermark == null ? SourceWatermark.NO_WATERMARK : watermark.watermarkMicros();
    }

    private static Refused createUnready(SourceDefinition source, String problem, long timeoutNanos) {
        return new Refused(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "source \"%s\" %s".formatted(source.name(), problem),
                timeoutNanos);
    }

    private static String findName(List<SourceDefinition> sources, int sourceId) {
        return sources.stream()
                .filter(source -> source.id() == sourceId)
                .findFirst()
                .orElseThrow()
                .name();
    }

    public static String formatMillis(long micros) {
        return BigDecimal.valueOf(micros, 3).stripTrailingZeros().toPlainString() + "ms";
    }

    private static void checkSourcesExist(Catalog catalog, List<String> names, String settingName) {
        for (String name : names) {
            if (catalog.findSource(name) == null) {
                throw new LivemirrorException(
                        SqlState.UNDEFINED_OBJECT, "source \"%s\" in %s does not exist".formatted(name, settingName));
            }
        }
    }

    /** Formats a snapshot timestamp for an error message. */
    public static String formatTimestamp(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }
}
