package io.livemirror.cluster.source.object;

import io.livemirror.cluster.retention.DeletionGuard;
import io.livemirror.cluster.retention.ObjectRoots;
import io.livemirror.cluster.retention.RetainedObjects;
import io.livemirror.cluster.source.pin.SnapshotLease;
import io.livemirror.cluster.source.replay.ReplaySession;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.ObjectInventory;
import io.livemirror.storage.TableSet;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the garbage of one source, on the log thread. A pass lists the candidates, asks every node that may read the
 * source to release them, and deletes those that no node references. Garbage stays garbage under every later
 * checkpoint, so a pass may continue after another node has become the uploader.
 */
final class ObjectCollector {
    private static final long REQUEST_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(1);
    /** A source with changes starts a pass at each checkpoint, which is sooner. */
    private static final long PASS_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(12);

    private static final long FIRST_DROP_INTERVAL_MICROS = TimeUnit.MILLISECONDS.toMicros(100);
    private static final long MAX_UNANSWERED_COUNT =
            TimeUnit.SECONDS.toMicros(DeletionGuard.SILENCE_TIMEOUT_SECONDS) / REQUEST_INTERVAL_MICROS;

    private final ObjectContext context;
    private final int sourceId;
    private final RetainedObjects retainedObjects;
    /** For each other node that may reference objects, the requests since its last message. */
    private final SortedMap<Integer, Integer> unansweredCounts = new TreeMap<>();

    private final SortedMap<Integer, Long> receivedRequestIdsByNodeId = new TreeMap<>();
    private final SortedMap<Integer, Long> incarnationsByNodeId = new TreeMap<>();

    private Collection<Integer> memberNodeIds = List.of();
    private @Nullable GarbageObjects garbage;
    /** The high half identifies this collector, and the low half counts its requests. */
    private long lastRequestId;

    private boolean isDropped;
    private boolean isRunning;
    private long nextPassMicros = Long.MAX_VALUE;
    /** Also a repeated pass lists all objects, because only that shows that the newest checkpoint is still complete. */
    private long nextListingMicros = Long.MIN_VALUE;

    private long passIntervalMicros = PASS_INTERVAL_MICROS;
    private @Nullable Request request;

    private record Listing(long startMicros, ObjectContext.BlockingCall<ObjectInventory.DeletionCandidates> call) {}

    private final class Request {
        final long id = ++lastRequestId;
        final ObjectInventory.DeletionCandidates candidates;
        final Listing listing;
        final Set<ObjectName> unreferencedNames;
        final Set<Integer> pendingNodeIds = new TreeSet<>(unansweredCounts.keySet());
        long nextSendMicros = Long.MIN_VALUE;

        Request(Listing listing, ObjectInventory.DeletionCandidates candidates) {
            this.listing = listing;
            this.candidates = candidates;
            unreferencedNames = new LinkedHashSet<>(candidates.names());
        }
    }

    ObjectCollector(ObjectContext context, int sourceId) {
        this.context = context;
        this.sourceId = sourceId;
        retainedObjects =
                new RetainedObjects(new ObjectRoots(context.environment().storage()), sourceId);
        lastRequestId = context.environment().random().nextLong() << Integer.SIZE;
    }

    /**
     * Every member of the log is asked, because a catalog that this node lacks can make it serve. A former member is asked
     * until it replies that it references nothing.
     */
    void setMemberNodes(Collection<Integer> nodeIds) {
        memberNodeIds = nodeIds;
        nodeIds.forEach(this::addReader);
    }

    void addReader(int nodeId) {
        if (nodeId != context.transport().getLocalNodeId()
                && unansweredCounts.putIfAbsent(nodeId, 0) == null
                && request != null) {
            request.pendingNodeIds.add(nodeId);
        }
    }

    /** Asks {@code nodeId} again, because its next process would not know what it has released. */
    void onDisconnected(int nodeId) {
        if (request != null && unansweredCounts.getOrDefault(nodeId, Integer.MAX_VALUE) <= MAX_UNANSWERED_COUNT) {
            request.pendingNodeIds.add(nodeId);
        }
    }

    void setGarbage(GarbageObjects newGarbage) {
        garbage = newGarbage;
        nextPassMicros = Long.MIN_VALUE;
    }

    /** Makes every object garbage. */
    void markDropped() {
        isDropped = true;
        // The other replicas close their stores at about the same time.
        passIntervalMicros = FIRST_DROP_INTERVAL_MICROS;
        memberNodeIds = List.of();
        nextPassMicros = Long.MIN_VALUE;
    }

    boolean isIdle() {
        return !isRunning && nextPassMicros == Long.MAX_VALUE;
    }

    void runDueWork(long nowMicros, List<SnapshotLease> leases) {
        if (request != null && nowMicros >= request.nextSendMicros) {
            sendRequest(request);
        } else if (!isRunning && nowMicros >= nextPassMicros && (isDropped || nowMicros >= nextListingMicros)) {
            isRunning = true;
            nextPassMicros = Long.MAX_VALUE;
            GarbageObjects listed = isDropped ? null : Objects.requireNonNull(garbage);
            Listing listing = new Listing(nowMicros, () -> {
                ObjectInventory.DeletionCandidates candidates = listed == null
                        ? listDroppedObjects()
                        : context.getInventory(sourceId).listCandidates(listed, collectPinnedTables(leases));
                return retainedObjects.selectUnreferenced(context.catalogs(), candidates);
            });
            context.runBlocking(
                    "list the garbage of sourceId=" + sourceId,
                    listing.call,
                    result -> result.ifPresentOrElse(
                            candidates -> requestRelease(listing, candidates), () -> finishPass(false)));
        }
    }

    private NavigableMap<Long, TableSet> collectPinnedTables(List<SnapshotLease> leases) {
        NavigableMap<Long, TableSet> tablesByTimestamp = new TreeMap<>();
        for (SnapshotLease lease : leases) {
            if (lease.sourceIds().isEmpty() || lease.sourceIds().get(sourceId)) {
                tablesByTimestamp.merge(lease.timestampMicros(), lease.tables(), TableSet::addTables);
            }
        }
        return tablesByTimestamp;
    }

    private ObjectInventory.DeletionCandidates listDroppedObjects() throws IOException {
        new DeletionGuard(context.catalogs(), context.environment().storage().getObjectStore()).confirmCatalog();
        context.environment().storage().getDroppedSources().addSource(sourceId);
        return new ObjectInventory.DeletionCandidates(
                context.getInventory(sourceId).listObjects(), false, 0);
    }

    private void requestRelease(Listing listing, ObjectInventory.DeletionCandidates candidates) {
        Duration interval = ObjectInventory.computeListingInterval(candidates.otherObjectCount());
        nextListingMicros = context.getMicros() + TimeUnit.MICROSECONDS.convert(interval);
        listVoterIds().forEach(this::addReader);
        request = new Request(listing, candidates);
        context.getReferences()
                .releaseObjects(sourceId, context.transport().getLocalNodeId(), candidates.names())
                .forEach(request.unreferencedNames::remove);
        if (request.unreferencedNames.isEmpty()) {
            request.pendingNodeIds.clear();
        }
        sendRequest(request);
    }

    private void sendRequest(Request sent) {
        sent.nextSendMicros = context.getMicros() + REQUEST_INTERVAL_MICROS;
        for (int nodeId : List.copyOf(sent.pendingNodeIds)) {
            resetTimeoutAfterRestart(nodeId);
            boolean isTimedOut = unansweredCounts.merge(nodeId, 1, Integer::sum) > MAX_UNANSWERED_COUNT;
            new ObjectMessage(
                            isTimedOut ? ObjectMessage.Type.RELEASE_AFTER_TIMEOUT : ObjectMessage.Type.RELEASE,
                            sourceId,
                            sent.id,
                            sent.candidates.names())
                    .sendTo(context.transport(), List.of(nodeId));
            if (isTimedOut) {
                sent.pendingNodeIds.remove(nodeId);
                removeFormerReader(nodeId);
            }
        }
        deleteIfReleased(sent);
    }

    /** A new process restores once the log's leader has confirmed it, which can be before its first reply to this collector. */
    private void resetTimeoutAfterRestart(int nodeId) {
        ReplaySession session = context.sessions().apply(sourceId);
        long incarnation = session == null ? 0 : session.getFollowerIncarnation(nodeId);
        if (incarnation != 0 && !Objects.equals(incarnationsByNodeId.put(nodeId, incarnation), incarnation)) {
            unansweredCounts.replace(nodeId, 0);
        }
    }

    private List<Integer> listVoterIds() {
        ReplaySession session = context.sessions().apply(sourceId);
        return session == null ? List.of() : session.getVoterIds();
    }

    private void removeFormerReader(int nodeId) {
        if (!memberNodeIds.contains(nodeId) && !listVoterIds().contains(nodeId)) {
            unansweredCounts.remove(nodeId);
        }
    }

    /** Returns false for a request that a later one has overtaken, because it would undo that one's release. */
    boolean acceptRequest(int nodeId, long requestId) {
        return requestId
                == receivedRequestIdsByNodeId.merge(
                        nodeId,
                        requestId,
                        (previous, next) ->
                                previous >> Integer.SIZE == next >> Integer.SIZE ? Math.max(previous, next) : next);
    }

    void onReply(int nodeId, ObjectMessage reply) {
        if (request != null && request.id == reply.requestId() && request.pendingNodeIds.remove(nodeId)) {
            reply.names().forEach(request.unreferencedNames::remove);
            if (reply.type() == ObjectMessage.Type.UNREFERENCED) {
                removeFormerReader(nodeId);
            }
            deleteIfReleased(request);
        }
        unansweredCounts.replace(nodeId, 0);
    }

    private void deleteIfReleased(Request answered) {
        if (answered.pendingNodeIds.isEmpty()) {
            request = null;
            boolean isComplete = !answered.candidates.hasRetainedObjects()
                    && answered.unreferencedNames.size()
                            == answered.candidates.names().size();
            // A drop during this pass has made another one due.
            boolean removesSource = isComplete && isDropped && nextPassMicros == Long.MAX_VALUE;
            boolean isDelayed = context.getMicros() - answered.listing.startMicros >= REQUEST_INTERVAL_MICROS;
            context.runBlocking(
                    "delete the garbage of sourceId=" + sourceId,
                    () -> {
                        // An older copy of the store, whose checkpoint needs these objects, can have been put back
                        // meanwhile.
                        if (isDelayed
                                && !answered.unreferencedNames.isEmpty()
                                && !Set.copyOf(answered.listing.call.call().names())
                                        .containsAll(answered.unreferencedNames)) {
                            return false;
                        }
                        context.getInventory(sourceId).deleteObjects(answered.unreferencedNames);
                        if (removesSource) {
                            context.environment().storage().getDroppedSources().removeSource(sourceId);
                        }
                        return isComplete;
                    },
                    result -> finishPass(result.orElse(false)));
        }
    }

    /** Tells the nodes that have timed out, until they reply, because an idle source sends them no other request. */
    void notifyTimedOutNodes() {
        unansweredCounts.forEach((nodeId, count) -> {
            if (count > MAX_UNANSWERED_COUNT && !isRunning) {
                new ObjectMessage(ObjectMessage.Type.RELEASE_AFTER_TIMEOUT, sourceId, ++lastRequestId, List.of())
                        .sendTo(context.transport(), List.of(nodeId));
            }
        });
    }

    private void finishPass(boolean isComplete) {
        isRunning = false;
        if (!isComplete) {
            nextPassMicros = Math.min(nextPassMicros, context.getMicros() + passIntervalMicros);
            passIntervalMicros = Math.min(PASS_INTERVAL_MICROS, 2 * passIntervalMicros);
        } else if (isIdle()) {
            garbage = null;
        }
    }
}
