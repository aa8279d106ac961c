package io.livemirror.server.ingest;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.security.ScramExchange;
import io.livemirror.protocol.ingest.Envelope;
import io.livemirror.protocol.ingest.IngestCodec;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.IngestMessage.Request;
import io.livemirror.protocol.ingest.StreamMessage;
import io.livemirror.server.security.Authenticator;
import io.livemirror.session.SqlService;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import java.net.SocketException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client connection of the ingest port. Its fields belong to the connection's event loop. */
final class IngestConnection extends SimpleChannelInboundHandler<IngestMessage> {
    private static final Logger LOGGER = LoggerFactory.getLogger(IngestConnection.class);
    private static final long KEEP_ALIVE_INTERVAL_MILLIS = 100;
    private static final long REFRESH_TIMEOUT_MILLIS = 500;
    /** A client asks one node at a time, and does not try the next before this one closes the connection. */
    private static final Duration LOGIN_CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration SESSION_CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CONFIRMATION_INTERVAL = Duration.ofSeconds(1);

    /** How long a connection may exist without a session, before its request or after its last response. */
    private static final long IDLE_TIMEOUT_SECONDS = 30;

    private static final int MAX_UNRESERVED_COLUMN_COUNT = 4096;
    private static final Semaphore LARGE_DESCRIPTION_PERMITS = new Semaphore(1, true);

    private record Login(String user, ScramExchange exchange) {}

    private final Channel socket;
    private final FrameGate gate;
    private final IngestCodec codec;
    private final CatalogService catalogs;
    private final Authenticator authenticator;
    private final SqlService sql;
    private final SourceHost host;
    private final BatchPeriod batchPeriod;
    private @Nullable SessionLink link;
    private Map<Integer, NodeDefinition> announcedNodes = Map.of();
    private int announcedFeatureLevel;
    private @Nullable Login login;
    private int roleId;
    private boolean hasRequest;
    private volatile boolean isEnded;

    IngestConnection(
            Channel socket,
            FrameGate gate,
            IngestCodec codec,
            CatalogService catalogs,
            Authenticator authenticator,
            SqlService sql,
            SourceHost host,
            BatchPeriod batchPeriod) {
        this.socket = socket;
        this.gate = gate;
        this.codec = codec;
        this.catalogs = catalogs;
        this.authenticator = authenticator;
        this.sql = sql;
        this.host = host;
        this.batchPeriod = batchPeriod;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        scheduleIdleTimeout();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, IngestMessage message) {
        if (isEnded) {
            gate.finishFrame().run();
            return;
        }
        if (message instanceof IngestMessage.Frame frame && link != null) {
            frame.envelopes().removeIf(this::rejectIfUnauthorized);
            host.receiveFrame(link, frame, gate.finishFrame());
        } else if (message instanceof IngestMessage.Challenge(String user, String scramMessage)
                && login == null
                && !hasRequest) {
            login = new Login(user, authenticator.startExchange(user, scramMessage));
            var _ = socket.writeAndFlush(new IngestMessage.Challenge(user, login.exchange.getServerFirstMessage()));
        } else if (message instanceof Request request && !hasRequest) {
            hasRequest = true;

            sendKeepAlives();
            // Hashing a password and reading the catalog both block.
            Thread.startVirtualThread(() -> handleRequest(request));
        } else {
            throw new LivemirrorException(
                    SqlState.PROTOCOL_VIOLATION,
                    "unexpected ingest message " + message.getClass().getSimpleName());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        Throwable cause = error instanceof DecoderException && error.getCause() != null ? error.getCause() : error;
        if (cause instanceof LivemirrorException rejection) {
            sendLastMessage(IngestMessage.Failure.fromException(rejection));
            return;
        }
        if (!(cause instanceof SocketException)) {
            LOGGER.warn(
                    "Closing the ingest connection from {}: {}",
                    socket.remoteAddress(),
                    cause instanceof CorruptedFrameException
                            ? cause.getMessage()
                            : cause.getClass().getName());
        }
        var _ = socket.close();
    }

    private void handleRequest(Request request) {
        try {
            if (request.protocolVersion() != IngestMessage.PROTOCOL_VERSION) {
                throw LivemirrorException.createUnsupported("ingest protocol version " + request.protocolVersion());
            }
            String client = "an ingest connection from " + socket.remoteAddress();
            RoleDefinition authenticated = login == null
                    ? authenticator.authenticate(request.user(), request.password(), client)
                    : authenticator.authenticateProof(
                            login.user, login.exchange, String.valueOf(request.password()), client);
            if (!confirmRights(LOGIN_CONFIRMATION_TIMEOUT)) {
                return;
            }
            RoleDefinition role = sql.confirmLogin(authenticated);
            SourceDefinition source = request.sourceName() == null ? null : findSource(request.sourceName(), role);
            if (request.startsSession()) {
                String historyId = catalogs.getCatalog().identity().formatHistoryId();
                socket.eventLoop().execute(() -> startSession(role));
                while (socket.isActive() && confirmRights(SESSION_CONFIRMATION_TIMEOUT)) {
                    LockSupport.parkNanos(CONFIRMATION_INTERVAL.toNanos());
                    if (!historyId.equals(catalogs.getCatalog().identity().formatHistoryId())) {
                        // The sender fails when it finds the new id in the next directory.
                        var _ = socket.close();
                    }
                }
            } else {
                Catalog catalog = source == null ? tryRefreshCatalog() : catalogs.getCatalog();
                var _ = socket.writeAndFlush(createDirectory(catalog, source == null ? 0 : source.id()));
                if (confirmReplication(catalog)) {
                    sendDescription(catalog, request);
                }
            }
        } catch (LivemirrorException e) {
            if (e.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                // The lease has expired between the two confirmations of the login.
                var _ = socket.close();
            } else {
                sendLastMessage(IngestMessage.Failure.fromException(e));
            }
        }
    }

    /** Closes the connection if this node may have missed a revocation. A client would take an error as final. */
    private boolean confirmRights(Duration timeout) {
        if (sql.tryConfirmRights(timeout)) {
            return true;
        }
        LOGGER.info(
                "Closing the ingest connection from {}: this node reaches neither the object store nor a majority of the nodes to confirm its rights",
                socket.remoteAddress());
        var _ = socket.close();
        return false;
    }

    /** Closes the connection if the ids in {@code catalog} can be assigned again. A client uses none without a description. */
    private boolean confirmReplication(Catalog catalog) {
        if (sql.waitForReplicatedTables(catalog, LOGIN_CONFIRMATION_TIMEOUT)) {
            return true;
        }
        LOGGER.info(
                "Closing the ingest connection from {}: no majority of the nodes has confirmed catalog version {}",
                socket.remoteAddress(),
                catalog.version());
        var _ = socket.close();
        return false;
    }

    /** Reads the catalog from the object store if that answers in time. The client also compares the nodes' versions. */
    private Catalog tryRefreshCatalog() {
        return CompletableFuture.supplyAsync(catalogs::refresh, Thread::startVirtualThread)
                .orTimeout(REFRESH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(_ -> catalogs.getCatalog())
                .join();
    }

    /** Sends one page at a time. A client without pages gets one message, for which one connection at a time has memory. */
    private void sendDescription(Catalog catalog, Request request) {
        boolean hasTables = request.sourceName() == null || !request.acceptsPages();
        DescriptionPages pages = new DescriptionPages(
                hasTables ? catalog.tables().values().iterator() : Collections.emptyIterator(),
                catalog.nodes().values().stream()
                        .map(IngestConnection::formatAddress)
                        .toList(),
                request.acceptsPages() ? DescriptionPages.PAGE_BYTES : Long.MAX_VALUE,
                request.acceptsComputedDefaults());
        IngestMessage.Description page = pages.createNextPage();
        for (; page.hasMorePages() && socket.isActive(); page = pages.createNextPage()) {
            waitForWrite(socket.writeAndFlush(page));
        }
        if (page.tables().stream().mapToLong(table -> table.columns().size()).sum() <= MAX_UNRESERVED_COLUMN_COUNT) {
            sendLastMessage(page);
            return;
        }
        LARGE_DESCRIPTION_PERMITS.acquireUninterruptibly();
        try {
            if (socket.isActive()) {
                isEnded = true;
                waitForWrite(socket.writeAndFlush(page).addListener(_ -> scheduleIdleTimeout()));
            }
        } finally {
            LARGE_DESCRIPTION_PERMITS.release();
        }
    }

    private void waitForWrite(ChannelFuture write) {
        if (!write.awaitUninterruptibly(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            var _ = socket.close();
        }
    }

    private SourceDefinition findSource(String name, RoleDefinition role) {
        SourceDefinition source = catalogs.getCatalog().findSource(name);
        if (source == null) {
            source = catalogs.refresh().findSource(name);
        }
        if (source == null) {
            throw new LivemirrorException(
                    SqlState.UNDEFINED_OBJECT,
                    "source \"%s\" does not exist; create it with CREATE SOURCE".formatted(name));
        }
        checkAuthorized(role, source);
        return source;
    }

    private void checkAuthorized(RoleDefinition role, SourceDefinition source) {
        if (!role.canIngest(catalogs.getCatalog(), source.id())) {
            throw new LivemirrorException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "role \"%s\" may not ingest into source \"%s\"".formatted(role.name(), source.name()));
        }
        if (source.origin() != null) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "source \"%s\" is followed by connector \"%s\", so a client cannot push its log"
                            .formatted(source.name(), source.origin().connectorName()));
        }
    }

    private void startSession(RoleDefinition role) {
        roleId = role.id();
        codec.allowBatches(gate::startFrame);
        link = new SessionLink(socket);
        sendKeepAlive();
    }

    /** Checks every message, so that a REVOKE or DROP ROLE also ends an open epoch. */
    private boolean rejectIfUnauthorized(Envelope envelope) {
        Catalog catalog = catalogs.getCatalog();
        RoleDefinition role = catalog.roles().get(roleId);
        SourceDefinition source = catalog.sources().get(envelope.sourceId());
        if (source == null || envelope.senderId() == 0) {
            // The log reports a dropped source. The sender repeats its message for one that this node does not know
            // yet.
            return source != null || envelope.sourceId() >= catalog.nextId();
        }
        try {
            if (role == null || !role.canLogin() || !role.canIngest(catalog, source.id())) {
                throw new LivemirrorException(
                        SqlState.INSUFFICIENT_PRIVILEGE, "the right to ingest into this source was revoked");
            }
            checkAuthorized(role, source);
            return false;
        } catch (LivemirrorException e) {
            StreamMessage rejected =
                    new StreamMessage.Rejected(catalog.version(), IngestMessage.Failure.fromException(e));
            SessionLink.writeFrame(socket, List.of(new Envelope(envelope.sourceId(), envelope.senderId(), rejected)));
            return true;
        }
    }

    private IngestMessage.Directory createDirectory(Catalog catalog, int sourceId) {
        Map<Integer, String> addresses = catalog.nodes().values().stream()
                .collect(Collectors.toMap(NodeDefinition::id, IngestConnection::formatAddress));
        return new IngestMessage.Directory(
                host.getNodeId(),
                addresses,
                sourceId,
                catalog.version(),
                catalog.identity().formatHistoryId(),
                catalog.features().clusterLevel(),
                sql.getTablesVersion(catalog),
                catalog.identity().listVersionIds(),
                catalog.identity().branchIds());
    }

    /** Sends a message and leaves closing to the client, because a close with unread batches would reset the connection. */
    private void sendLastMessage(IngestMessage message) {
        isEnded = true;
        var _ = socket.writeAndFlush(message).addListener(_ -> scheduleIdleTimeout());
    }

    private void scheduleIdleTimeout() {
        var timeout = socket.eventLoop()
                .schedule(
                        () -> {
                            if (link == null || isEnded) {
                                var _ = socket.close();
                            }
                        },
                        IDLE_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        var _ = socket.closeFuture().addListener(_ -> timeout.cancel(false));
    }

    private void sendKeepAlives() {
        if (socket.isActive() && !isEnded) {
            if (socket.isWritable()) {
                sendKeepAlive();
            }
            var _ = socket.eventLoop()
                    .schedule(this::sendKeepAlives, KEEP_ALIVE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sendKeepAlive() {
        Catalog catalog = catalogs.getCatalog();
        if (link != null
                && (!catalog.nodes().equals(announcedNodes)
                        || catalog.features().clusterLevel() != announcedFeatureLevel)) {
            announcedFeatureLevel = catalog.features().clusterLevel();
            announcedNodes = catalog.nodes();
            var _ = socket.write(createDirectory(catalog, 0));
        }
        var _ = socket.writeAndFlush(new IngestMessage.KeepAlive(
                host.getSteadyMicros(), host.getBatchIntervalMicros(), batchPeriod.getMillis()));
    }

    private static String formatAddress(NodeDefinition node) {
        return (node.host().contains(":") ? "[" + node.host() + "]" : node.host()) + ":" + node.ingestPort();
    }
}
