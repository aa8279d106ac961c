package io.livemirror.system;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.protocol.transport.Channel;
import io.livemirror.protocol.transport.MessageReceiver;
import io.livemirror.protocol.transport.Transport;
import io.livemirror.system.StatusMessage.NodeHealth;
import io.livemirror.system.StatusMessage.Report;
import io.livemirror.system.StatusMessage.Request;
import io.livemirror.system.StatusMessage.Topic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks nodes for reports. A node that does not answer is left out, so the system tables work during the failures that
 * they are needed for. After one timeout a node gets only a short wait, until it is heard from again.
 */
public final class StatusExchange {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatusExchange.class);
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();
    private static final long TIMEOUT_MILLIS = 2000;
    private static final long SILENT_NODE_TIMEOUT_MILLIS = 200;

    private record PendingRequest(int nodeId, CompletableFuture<Optional<Report>> reply) {}

    private final Transport transport;
    private final CatalogService catalogService;
    private final NodeReporter reporter;
    /** Starts at a random value, so that a reply to a previous process of this node matches no request. */
    private final AtomicLong nextRequestId =
            new AtomicLong(ThreadLocalRandom.current().nextLong());

    private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();
    private final Set<Integer> silentNodeIds = ConcurrentHashMap.newKeySet();

    public StatusExchange(Transport transport, CatalogService catalogService, NodeReporter reporter) {
        this.transport = transport;
        this.catalogService = catalogService;
        this.reporter = reporter;
        transport.register(Channel.STATUS, new Receiver());
    }

    public SessionSignal.Result sendSignal(SessionSignal signal) {
        int nodeId = signal.processId() / SessionStatus.PROCESS_IDS_PER_NODE;
        Report report = catalogService.getCatalog().nodes().containsKey(nodeId)
                ? collectReports(List.of(nodeId), new Request(Topic.SIGNAL, signal, null, false))
                        .get(nodeId)
                : null;
        return report == null || report.signalResult() == null ? SessionSignal.Result.NOT_FOUND : report.signalResult();
    }

    int getNodeCount() {
        return catalogService.getCatalog().nodes().size();
    }

    /** Blocks, and returns the smallest heap limit of the nodes that answer. */
    public long findSmallestHeapBytes() {
        return collectReports(Topic.NODE).values().stream()
                .flatMap(report -> Stream.ofNullable(report.health()))
                .mapToLong(NodeHealth::heapLimitBytes)
                .reduce(Runtime.getRuntime().maxMemory(), Math::min);
    }

    /** Blocks, and returns the reports of the nodes that answered by node id. */
    SortedMap<Integer, Report> collectReports(Topic topic) {
        return collectReports(catalogService.getCatalog().nodes().keySet(), new Request(topic, null, null, false));
    }

    /** Collects the reports of the stores, with only the tables {@code tableIds} unless that is null. */
    SortedMap<Integer, Report> collectTableReports(@Nullable Set<Integer> tableIds) {
        return collectReports(
                catalogService.getCatalog().nodes().keySet(), new Request(Topic.STORES, null, tableIds, false));
    }

    /** Collects the reports of the stores, with only the tables that are loading or lack data. */
    SortedMap<Integer, Report> collectSourceReports() {
        return collectReports(
                catalogService.getCatalog().nodes().keySet(), new Request(Topic.STORES, null, null, true));
    }

    /** Returns the segments by node id.  */
    Map<Integer, List<QueryHistory.Segment>> listHistorySegments() {
        Catalog catalog = catalogService.getCatalog();
        Map<Integer, List<QueryHistory.Segment>> segments = new TreeMap<>();
        collectReports(catalog.nodes().keySet(), new Request(Topic.HISTORY, null, null, false))
                .forEach((nodeId, report) -> segments.put(
                        nodeId, Objects.requireNonNull(report.history()).segments()));
        return segments;
    }

    /** Below feature level 5 it asks only this node. */
    SortedMap<Integer, Report> collectTaskReports() {
        Catalog catalog = catalogService.getCatalog();
        return collectReports(
                catalog.features().hasLevel5() ? catalog.nodes().keySet() : List.of(transport.getLocalNodeId()),
                new Request(Topic.TASKS, null, null, false));
    }

    byte[] readHistorySegment(int nodeId, QueryHistory.Segment segment) {
        Report report = collectReports(List.of(nodeId), new Request(Topic.HISTORY, null, null, false, segment))
                .get(nodeId);
        if (report == null || report.history() == null) {
            throw new LivemirrorException(
                    SqlState.SERIALIZATION_FAILURE,
                    "node %d stopped answering after a part of its query history; run the statement again"
                            .formatted(nodeId));
        }
        return report.history().content();
    }

    int getTableCount() {
        return catalogService.getCatalog().tables().size();
    }

    private SortedMap<Integer, Report> collectReports(Collection<Integer> nodeIds, Request request) {
        int localNodeId = transport.getLocalNodeId();
        List<PendingRequest> requests = nodeIds.stream()
                .filter(nodeId -> nodeId != localNodeId)
                .map(nodeId -> sendRequest(nodeId, request))
                .toList();
        SortedMap<Integer, Report> reports = new TreeMap<>();
        if (nodeIds.contains(localNodeId)) {
            reports.put(localNodeId, reporter.createReport(request));
        }
        for (PendingRequest pending : requests) {
            pending.reply
                    .join()
                    .ifPresentOrElse(
                            report -> reports.put(pending.nodeId, report), () -> silentNodeIds.add(pending.nodeId));
        }
        return reports;
    }

    private PendingRequest sendRequest(int nodeId, Request request) {
        long requestId = nextRequestId.getAndIncrement();
        long timeoutMillis = silentNodeIds.contains(nodeId) ? SILENT_NODE_TIMEOUT_MILLIS : TIMEOUT_MILLIS;
        CompletableFuture<Optional<Report>> reply = new CompletableFuture<>();
        pendingRequests.put(requestId, new PendingRequest(nodeId, reply));
        sendMessage(nodeId, new StatusMessage(requestId, request, null));
        return new PendingRequest(
                nodeId,
                reply.completeOnTimeout(Optional.empty(), timeoutMillis, TimeUnit.MILLISECONDS)
                        .whenComplete((_, _) -> pendingRequests.remove(requestId)));
    }

    private void sendMessage(int nodeId, StatusMessage message) {
        try {
            transport.send(nodeId, Channel.STATUS, ByteBuffer.wrap(MAPPER.writeValueAsBytes(message)));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void handleMessage(int senderNodeId, byte[] bytes) {
        try {
            StatusMessage message = MAPPER.readValue(bytes, StatusMessage.class);
            silentNodeIds.remove(senderNodeId);
            PendingRequest pending = pendingRequests.get(message.requestId());
            if (message.request() != null) {
                sendMessage(
                        senderNodeId,
                        new StatusMessage(message.requestId(), null, reporter.createReport(message.request())));
            } else if (pending != null) {
                pending.reply.complete(Optional.ofNullable(message.report()));
            }
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("Cannot handle a status message from node {}", senderNodeId, exception);
        }
    }

    private final class Receiver implements MessageReceiver {
        /** The network thread also carries the log, so JSON is handled on another thread. */
        @Override
        public void onMessage(int senderNodeId, ByteBuffer message) {
            byte[] bytes = new byte[message.remaining()];
            message.get(bytes);
            Thread.startVirtualThread(() -> handleMessage(senderNodeId, bytes));
        }

        @Override
        public void onDisconnected(int nodeId) {
            for (PendingRequest pending : pendingRequests.values()) {
                if (pending.nodeId == nodeId) {
                    pending.reply.complete(Optional.empty());
                }
            }
        }
    }
}
