package io.livemirror.cluster.recovery;

import io.livemirror.cluster.source.CommitPosition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in the object store what this node's leaders commit while a voter is absent. That voter may take a firewall's
 * refusals for the end of their processes, and would then tell a recovery that nothing has been committed since.
 */
public final class CommitRecorder {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private static final Logger LOGGER = LoggerFactory.getLogger(CommitRecorder.class);
    private static final String KEY_PREFIX = "probes/commits-";
    /** Each write is one poll later than the previous one, so that a long absence costs a request every 5 s. */
    private static final int MAX_SKIPPED_POLL_COUNT = 100;

    private final ObjectStore objectStore;
    private final int nodeId;
    private final Supplier<List<CommitPosition>> partialCommits;
    private final Map<Integer, CommitPosition> positionsBySourceId = new TreeMap<>();
    private List<CommitPosition> storedPositions = List.of();
    private int writeCount;
    private int pollCount;

    private record Commits(List<CommitPosition> positions) {}

    /** {@code partialCommits} lists the sources that the node leads without one of their voters. */
    public CommitRecorder(ObjectStore objectStore, int nodeId, Supplier<List<CommitPosition>> partialCommits) {
        this.objectStore = objectStore;
        this.nodeId = nodeId;
        this.partialCommits = partialCommits;
    }

    public AutoCloseable startPolling() {
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("commit-recorder").daemon().factory());
        var _ = executor.scheduleWithFixedDelay(
                this::recordCommits, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return executor::shutdown;
    }

    /** Runs once per {@link #POLL_INTERVAL}. */
    public void recordCommits() {
        try {
            List<CommitPosition> current = partialCommits.get();
            if (positionsBySourceId.isEmpty() && !current.isEmpty()) {
                // An earlier process may have led other sources.
                addPositions(readRecord(objectStore, KEY_PREFIX + nodeId));
            }
            addPositions(current);
            List<CommitPosition> positions = List.copyOf(positionsBySourceId.values());
            pollCount = Math.min(pollCount + 1, MAX_SKIPPED_POLL_COUNT);
            if (positions.equals(storedPositions)) {
                writeCount = current.isEmpty() ? 0 : writeCount;
            } else if (pollCount >= writeCount) {
                pollCount = 0;
                writeCount = Math.min(writeCount + 1, MAX_SKIPPED_POLL_COUNT);
                objectStore.put(
                        KEY_PREFIX + nodeId, MemorySegment.ofArray(ObjectEnvelope.encodeJson(new Commits(positions))));
                storedPositions = positions;
            }
        } catch (IOException | LivemirrorException e) {
            LOGGER.debug("Cannot record the commits of nodeId={}: {}", nodeId, e.toString());
        }
    }

    private void addPositions(List<CommitPosition> positions) {
        positions.forEach(position -> positionsBySourceId.put(position.sourceId(), position));
    }

    /** Returns the positions that all nodes have recorded. */
    static List<CommitPosition> readPositions(ObjectStore objectStore) throws IOException {
        List<CommitPosition> positions = new ArrayList<>();
        for (String key : objectStore.list(KEY_PREFIX)) {
            positions.addAll(readRecord(objectStore, key));
        }
        return positions;
    }

    private static List<CommitPosition> readRecord(ObjectStore objectStore, String key) throws IOException {
        try {
            return ObjectEnvelope.decodeJson(objectStore.get(key), Commits.class, key)
                    .positions();
        } catch (NoSuchFileException | UnreadableFileException _) {
            return List.of();
        }
    }
}
