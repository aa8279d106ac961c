package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.IngestMessage.Description;
import io.livemirror.protocol.ingest.IngestMessage.Failure;
import io.livemirror.protocol.ingest.SenderKind;
import io.livemirror.protocol.transport.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A client of a cluster's ingest ports, shared by any number of sources. Thread-safe. */
public final class IngestClient implements AutoCloseable {
    private static final int REQUEST_TIMEOUT_MILLIS = 3000;
    private static final int FIRST_CONTACT_ATTEMPT_COUNT = 3;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final ClientOptions options;
    private final Connector connector;
    private final EventLoopGroup eventLoops;
    private final SenderLoop senderLoop;
    private final Set<BlockingQueue<Object>> pendingOutcomes = ConcurrentHashMap.newKeySet();
    private volatile boolean hasReachedCluster;
    private volatile boolean isClosed;

    private record Response(IngestMessage.Directory directory, Description description) {}

    /** A connection that closed between the directory and the description, as that of a node without a majority does. */
    private record IncompleteResponse(String cause) {}

    public IngestClient(ClientOptions options) {
        this.options = options;
        connector = new Connector(options);
        eventLoops = EventLoops.create("ingest-client", 1);
        senderLoop = new SenderLoop(eventLoops.next(), connector);
    }

    /** Creates a client with the default options. */
    public static IngestClient connect(List<String> servers) {
        return new IngestClient(ClientOptions.forServers(servers));
    }

    /** Fetches the current definitions of all tables, with the former names of their columns. */
    public Description describeCluster() {
        Response response = fetchDescription(null);
        // A node that is cut off describes an earlier catalog, in which a name can mean another table.
        long newestVersion = findNewestVersion(response.directory());
        long deadlineNanos = System.nanoTime() + options.outageTimeout().toNanos();
        while (response.directory().catalogVersion() < newestVersion) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new LivemirrorException(
                        SqlState.CONNECTION_FAILURE, "cannot reach a node that has catalog version " + newestVersion);
            }
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
            connector.rotateServers();
            response = fetchDescription(null);
        }
        return response.description();
    }

    /** Fetches the current definitions of all tables. */
    public List<TableSchema> listTables() {
        return describeCluster().tables();
    }

    /** Fetches the current definition of a table, whose name is qualified unless it is in the default schema. */
    public TableSchema getTable(String name) {
        return listTables().stream()
                .filter(table -> table.formatName().equals(name))
                .reduce((_, _) -> {
                    throw TableSchema.createAmbiguousNameError(name);
                })
                .orElseThrow(() -> new LivemirrorException(
                        SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist".formatted(name)));
    }

    /** Opens a writer, which supersedes any earlier writer of the source, and waits until it knows what is saved. */
    public SourceWriter openSource(String sourceName) {
        return openSource(sourceName, (_, _) -> {});
    }

    public SourceWriter openSource(String sourceName, ProgressListener listener) {
        return openWriter(sourceName, SenderKind.CHANGE_LOG, listener);
    }

    /**
     * Like {@link #openSource}, for transactions that are not in the source's change log, and so continue after the saved
     * sequence. The cluster refuses their sequences from the source's sender, instead of skipping them as redelivered.
     */
    public SourceWriter openSourceForLoad(String sourceName) {
        return openWriter(sourceName, SenderKind.FILE_LOAD, (_, _) -> {});
    }

    private SourceWriter openWriter(String sourceName, SenderKind senderKind, ProgressListener listener) {
        SourceSender sender = new SourceSender(
                sourceName, senderKind, fetchDescription(sourceName).directory(), options, senderLoop, listener);
        sender.open();
        return new SourceWriter(sender);
    }

    /** Closes all connections. Changes that are not saved by then may be lost; see {@link SourceWriter#awaitSaved}. */
    @Override
    public void close() {
        isClosed = true;
        pendingOutcomes.forEach(outcomes -> outcomes.add("the client is closed"));
        senderLoop.closeSenders();
        EventLoops.stop(eventLoops);
    }

    /** Returns the highest catalog version among a majority of the nodes, or all that answer. */
    private long findNewestVersion(IngestMessage.Directory first) {
        int majorityCount = first.addresses().size() / 2 + 1;
        Set<Integer> nodeIds = new HashSet<>(Set.of(first.nodeId()));
        long newestVersion = first.catalogVersion();
        if (majorityCount == 1) {
            return newestVersion;
        }
        // A session starts with the node's directory, without the definitions.
        try (Requests requests = new Requests(List.copyOf(connector.getServers()), null, true)) {
            for (int count = requests.connections.size(); count > 0 && nodeIds.size() < majorityCount; count--) {
                if (requests.takeOutcome() instanceof IngestMessage.Directory directory
                        && senderLoop.matchCluster(directory)) {
                    nodeIds.add(directory.nodeId());
                    newestVersion = Math.max(newestVersion, directory.catalogVersion());
                }
            }
        }
        return newestVersion;
    }

    /**
     * Asks each node in turn. Once the cluster has been reached, it retries through an outage. Before that it retries only
     * briefly, which covers a JVM that is still loading classes and yet reports a wrong address soon. The client moves to another
     * cluster only if that answers at a configured address, and no node of its own does.
     */
    private Response fetchDescription(@Nullable String sourceName) {
        long deadlineNanos = System.nanoTime() + options.outageTimeout().toNanos();
        Set<String> causes = new LinkedHashSet<>();
        for (int attemptCount = 1; ; attemptCount++) {
            IngestMessage.Directory otherCluster = null;
            for (String server : connector.getServers()) {
                try (Requests requests = new Requests(List.of(server), sourceName, false)) {
                    switch (requests.takeOutcome()) {
                        case Response response
                        when !senderLoop.matchCluster(response.directory()) -> {
                            causes.add(server + ": the node belongs to another cluster");
                            otherCluster = options.servers().contains(server) ? response.directory() : otherCluster;
                        }
                        case Response response -> {
                            senderLoop.recordDescription(response.directory());
                            senderLoop.addReachedAddress(response.directory().nodeId(), server);
                            hasReachedCluster = true;
                            connector.addServers(response.description().servers());
                            connector.preferServer(server);
                            return response;
                        }
                        case IncompleteResponse(String cause) -> {
                            hasReachedCluster = true;
                            causes.add(cause
                                    + " (the node sent no definitions, for which it needs a majority of the nodes)");
                        }
                        case Failure failure -> throw failure.toException();
                        case Object cause -> causes.add(cause.toString());
                    }
                }
            }
            if (otherCluster != null) {
                senderLoop.switchCluster(otherCluster);
            }
            if ((!hasReachedCluster && attemptCount == FIRST_CONTACT_ATTEMPT_COUNT)
                    || System.nanoTime() - deadlineNanos > 0
                    || Thread.currentThread().isInterrupted()) {
                throw new LivemirrorException(
                        SqlState.CONNECTION_FAILURE, "cannot reach any node: " + String.join("; ", causes));
            }
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
    }

    /** One request to each of some servers. An outcome is a response, a session's directory, a failure or a cause of closing. */
    private final class Requests implements AutoCloseable {
        private final BlockingQueue<Object> outcomes = new LinkedBlockingQueue<>();
        private final List<Channel> connections = new ArrayList<>();

        Requests(List<String> servers, @Nullable String sourceName, boolean startsSession) {
            requireOpen();
            for (String server : servers) {
                connections.add(connector.connect(
                        eventLoops.next(),
                        server,
                        sourceName,
                        startsSession,
                        REQUEST_TIMEOUT_MILLIS,
                        new OutcomeListener(outcomes, startsSession)));
            }
            pendingOutcomes.add(outcomes);
        }

        Object takeOutcome() {
            requireOpen();
            try {
                Object outcome = outcomes.take();
                requireOpen();
                return outcome;
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new LivemirrorException(SqlState.QUERY_CANCELED, "the client's thread was interrupted", e);
            }
        }

        @Override
        public void close() {
            pendingOutcomes.remove(outcomes);
            if (!isClosed) {
                connections.forEach(connection -> {
                    var _ = connection.close();
                });
            }
        }

        private void requireOpen() {
            if (isClosed) {
                throw new LivemirrorException(SqlState.CONNECTION_FAILURE, "the client is closed");
            }
        }
    }

    /** Reports only the first outcome of its connection. */
    private static final class OutcomeListener implements Connector.ConnectionListener {
        private final CompletableFuture<Object> outcome = new CompletableFuture<>();
        private final boolean startsSession;
        private final List<Description> pages = new ArrayList<>();
        private IngestMessage.@Nullable Directory directory;

        OutcomeListener(BlockingQueue<Object> outcomes, boolean startsSession) {
            this.startsSession = startsSession;
            var _ = outcome.thenAccept(outcomes::add);
        }

        @Override
        public void onMessage(Channel connection, IngestMessage message) {
            if (message instanceof IngestMessage.Directory received && !startsSession) {
                directory = received;
            } else if (message instanceof Description description && directory != null) {
                pages.add(description);
                if (!description.hasMorePages()) {
                    outcome.complete(new Response(directory, Description.joinPages(pages)));
                }
            } else if (!(message instanceof IngestMessage.KeepAlive)) {
                outcome.complete(message);
            }
        }

        @Override
        public void onClosed(String cause) {
            outcome.complete(directory == null ? cause : new IncompleteResponse(cause));
        }
    }
}
