package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.snapshot.EarlierReads;
import io.livemirror.cluster.snapshot.SnapshotOptions;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.query.ResultSnapshot;
import io.livemirror.sql.relation.RelationRead;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Relates a session's next snapshot to its previous one, or to the one that {@code as_of_timestamp} names. */
final class SessionSnapshots {
    /** Other nodes still know a lease for a moment after its transaction has ended. */
    private static final long LEASE_END_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final SqlService service;
    private @Nullable Previous previous;
    private EarlierReads earlierReads = EarlierReads.NONE;

    private record Previous(
            long timestampMicros, Map<Integer, SourceDefinition> sources, List<String> excludedSourceNames) {
        boolean hasRead(SourceDefinition source) {
            SourceDefinition earlier = sources.get(source.id());
            return earlier != null && !earlier.staged();
        }
    }

    SessionSnapshots(SqlService service) {
        this.service = service;
    }

    void recordSnapshot(ResultSnapshot snapshot, Catalog catalog, SnapshotOptions options) {
        if (options.hasAsOfTimestamp() || options.namedSnapshot() != null) {
            return;
        }
        earlierReads = earlierReads.addRead(snapshot.sources(), snapshot.timestamps());
        if (options.sourceNames().isEmpty()) {
            previous = new Previous(
                    snapshot.timestamps().snapshotMicros(), catalog.sources(), options.excludedSourceNames());
        }
    }

    /** A query under other source settings than the last one does not wait for that one's snapshot. */
    EarlierReads getEarlierReads(SnapshotOptions options) {
        return previous != null
                        && options.sourceNames().isEmpty()
                        && options.excludedSourceNames().equals(previous.excludedSourceNames)
                ? earlierReads.withPreferred(previous.timestampMicros)
                : earlierReads;
    }

    /** Returns {@code options} with the timestamp that the sources which have been activated since the last query must reach. */
    SnapshotOptions addJoinTimestamp(SnapshotOptions options, Catalog catalog) {
        Previous last = previous;
        if (last == null
                || !options.sourceNames().isEmpty()
                || !options.excludedSourceNames().equals(last.excludedSourceNames)) {
            return options;
        }
        for (SourceDefinition source : catalog.sources().values()) {
            if (!source.staged()
                    && !last.hasRead(source)
                    && !last.excludedSourceNames.contains(source.name())
                    && service.definitionHistory.wasStaged(source.id())) {
                return options.withJoinTimestamp(last.timestampMicros);
            }
        }
        return options;
    }

    /**
     * Fails if a query at {@code as_of_timestamp} would read other sources, tables or columns than the snapshot's holder. Unless it is 0,
     * {@code definitionVersion} is the holder's, which a lease states only while its gateway runs.
     */
    void requireHeldDefinitions(
            List<RelationRead> reads, Catalog catalog, SnapshotOptions options, long definitionVersion) {
        for (long startNanos = System.nanoTime(); ; LockSupport.parkNanos(POLL_INTERVAL_NANOS)) {
            long heldVersion = definitionVersion != 0
                    ? definitionVersion
                    : service.environment
                            .gateway()
                            .findLeasedDefinitionVersion(options.asOfTimestampMicros())
                            .orElse(Long.MAX_VALUE);
            if (heldVersion >= catalog.definitionVersion()) {
                return;
            }
            String change = service.definitionHistory.findChange(heldVersion, reads, options);
            if (change == null) {
                return;
            } else if (System.nanoTime() - startNanos > LEASE_END_TIMEOUT_NANOS) {
                throw new LivemirrorException(
                        SqlState.SERIALIZATION_FAILURE,
                        "as_of_timestamp cannot read the snapshot that a transaction holds, because %s since; end that transaction and take a new snapshot"
                                .formatted(change));
            }
        }
    }
}
