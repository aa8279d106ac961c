package io.livemirror.client;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.IngestMessage.Description;
import io.livemirror.protocol.ingest.IngestMessage.Failure;
import io.livemirror.protocol.transport.EventLoops;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
    private volatile boolean hasReachedCluster;

    private record Response(IngestMessage.Directory directory, Description description) {}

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
        return fetchDescription(null).description();
    }

    /** Fetches the current definitions of all tables. */
    public List<TableSchema> listTables() {
        return describeCluster().tables();
    }

    /** Fetches the current definition of a table, whose name is qualified unless it is in the default schema. */
    public TableSchema getTable(String name) {
        return listTables().stream()
                .filter(table -> table.formatName().equals(name))
                .findFirst()
                .orElseThrow(() -> new LivemirrorException(
                        SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist".formatted(name)));
    }

    /** Opens a writer, which supersedes any earlier writer of the source, and waits until it knows what is saved. */
    public SourceWriter openSource(String sourceName) {
        return openSource(sourceName, (_, _) -> {});
    }

    public SourceWriter openSource(String sourceName, ProgressListener listener) {
        SourceSender sender =
                new SourceSender(sourceName, fetchDescription(sourceName).directory(), options, senderLoop, listener);
        sender.open();
        return new SourceWriter(sender);
    }

    /** Closes all connections. Changes that are not saved by then may be lost; see {@link SourceWriter#awaitSaved}. */
    @Override
    public void close() {
        senderLoop.closeSenders();
        EventLoops.stop(eventLoops);
    }

    /**
     * Asks each node in turn. Once the cluster has been reached, it retries through an outage. Before that it retries only
     * briefly, which covers a JVM that is still loading classes and yet reports a wrong address soon.
     */
    private Response fetchDescription(@Nullable String sourceName) {
        long deadlineNanos = System.nanoTime() + options.outageTimeout().toNanos();
        Set<String> causes = new LinkedHashSet<>();
        for (int attemptCount = 1; ; attemptCount++) {
            for (String server : connector.getServers()) {
                CompletableFuture<IngestMessage.Directory> directory = new CompletableFuture<>();
                IngestMessage response = sendRequest(server, sourceName, directory, causes);
                if (response instanceof Description description) {
                    senderLoop.addAdvertisedAddresses(directory.join());
                    senderLoop.addReachedAddress(directory.join().nodeId(), server);
                    hasReachedCluster = true;
                    connector.addServers(description.servers());
                    return new Response(directory.join(), description);
                }
                if (response instanceof Failure failure) {
                    throw failure.toException();
                }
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

    private @Nullable IngestMessage sendRequest(
            String server,
            @Nullable String sourceName,
            CompletableFuture<IngestMessage.Directory> directory,
            Set<String> causes) {
        CompletableFuture<Object> outcome = new CompletableFuture<>();
        Channel connection = connector.connect(
                eventLoops.next(),
                server,
                sourceName,
                false,
                REQUEST_TIMEOUT_MILLIS,
                new Connector.ConnectionListener() {
                    @Override
                    public void onMessage(Channel unused, IngestMessage message) {
                        if (message instanceof IngestMessage.Directory received) {
                            directory.complete(received);
                        } else if (!(message instanceof IngestMessage.KeepAlive)) {
                            outcome.complete(message);
                        }
                    }

                    @Override
                    public void onClosed(String cause) {
                        outcome.complete(cause);
                    }
                });
        Object result = outcome.join();
        var _ = connection.close();
        if (result instanceof IngestMessage response) {
            return response;
        }
        causes.add(result.toString());
        return null;
    }
}
