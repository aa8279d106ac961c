package io.livemirror.cluster.query;

import io.livemirror.cluster.catalog.SourceDefinition;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;

/**
 * A timestamp and the sources that are read at it. While anything references it, it can hold a lease on every serving
 * replica. A short query takes none, because replicas keep a grace period of history. Thread-safe.
 */
final class QuerySnapshot {
    private static final int RENEWAL_TICKS = QueryService.TICKS_PER_SECOND;

    private final long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    private final long timestampMicros;
    private final List<SourceDefinition> sources;
    private final QueryNode node;
    private final Set<Integer> leasedNodeIds = new HashSet<>();
    private final List<RemoteRead> finalReads = new ArrayList<>();
    private int referenceCount = 1;
    private int tickCount;

    private record RemoteRead(RemoteFragment fragment, List<SourceDefinition> sources) {}

    QuerySnapshot(long timestampMicros, List<SourceDefinition> sources, QueryNode node) {
        this.timestampMicros = timestampMicros;
        this.sources = sources;
        this.node = node;
    }

    static String formatTimestamp(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }

    long getId() {
        return id;
    }

    long getTimestampMicros() {
        return timestampMicros;
    }

    List<SourceDefinition> getSources() {
        return sources;
    }

    /** Declares that nothing reads {@code readSources} after {@code fragment}, so they need no lease once it is complete. */
    synchronized void recordFinalRead(RemoteFragment fragment, List<SourceDefinition> readSources) {
        finalReads.add(new RemoteRead(fragment, readSources));
    }

    synchronized void retain() {
        referenceCount++;
    }

    /** Returns whether that was the last reference. */
    synchronized boolean release() {
        if (--referenceCount > 0) {
            return false;
        }
        for (int nodeId : leasedNodeIds) {
            if (nodeId == node.getId()) {
                node.pins().releaseLease(nodeId, id);
            } else {
                MessageType.UNPIN.sendValues(node.transport(), nodeId, id);
            }
        }
        return true;
    }

    /** Takes the leases one whole tick after the snapshot was chosen, and renews them. */
    synchronized void onTick() {
        if (++tickCount % RENEWAL_TICKS == 2) {
            renewLeases();
        }
    }

    synchronized void renewLeases() {
        if (referenceCount == 0) {
            return;
        }
        Map<Integer, LongStream.Builder> sourceIdsByNode = new HashMap<>();
        for (SourceDefinition source : listUnreadSources()) {
            for (int nodeId : source.placement().servingNodeIds()) {
                sourceIdsByNode
                        .computeIfAbsent(nodeId, _ -> LongStream.builder())
                        .add(source.id());
            }
        }
        sourceIdsByNode.forEach((nodeId, sourceIds) -> {
            leasedNodeIds.add(nodeId);
            if (nodeId == node.getId()) {
                node.pins()
                        .renewLease(
                                nodeId, id, timestampMicros, sourceIds.build().toArray());
            } else {
                MessageType.PIN.sendValues(
                        node.transport(),
                        nodeId,
                        id,
                        LongStream.concat(LongStream.of(timestampMicros), sourceIds.build())
                                .toArray());
            }
        });
    }

    /** A query that waits for one slow node would otherwise send leases to all, and slow them down too. */
    private List<SourceDefinition> listUnreadSources() {
        Set<Integer> readSourceIds = new HashSet<>();
        for (RemoteRead read : finalReads) {
            if (read.fragment.isComplete()) {
                read.sources.forEach(source -> readSourceIds.add(source.id()));
            }
        }
        return sources.stream()
                .filter(source -> !readSourceIds.contains(source.id()))
                .toList();
    }
}
