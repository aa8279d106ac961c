package io.livemirror.server.ingest;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogService;
import io.livemirror.cluster.catalog.NodeDefinition;
import io.livemirror.cluster.catalog.RoleDefinition;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.cluster.source.IngestListener;
import io.livemirror.cluster.source.IngestService;
import io.livemirror.cluster.source.IngestStream;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.security.ScramExchange;
import io.livemirror.protocol.ingest.ConnectionAttempt;
import io.livemirror.protocol.ingest.IngestCodec;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.IngestMessage.Changes;
import io.livemirror.protocol.ingest.IngestMessage.Progress;
import io.livemirror.protocol.ingest.IngestMessage.Request;
import io.livemirror.server.security.Authenticator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import java.net.SocketException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client connection of the ingest port. Its fields belong to the connection's event loop. */
final class IngestConnection extends SimpleChannelInboundHandler<IngestMessage> implements IngestListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(IngestConnection.class);
    private static final long KEEP_ALIVE_INTERVAL_MILLIS = 100;
    /** How long a connection may exist without a stream, before its request or after its last response. */
    private static final long IDLE_TIMEOUT_SECONDS = 30;

    private record Login(String user, ScramExchange exchange) {}

    private final Channel socket;
    private final IngestCodec codec;
    private final CatalogService catalogs;
    private final Authenticator authenticator;
    private final IngestService ingestService;
    private @Nullable IngestStream stream;
    private @Nullable ConnectionAttempt attempt;
    private @Nullable Login login;
    private int roleId;
    private int sourceId;
    private long authorizedVersion;
    private boolean hasRequest;
    private volatile boolean isEnded;

    IngestConnection(
            Channel socket,
            IngestCodec codec,
            CatalogService catalogs,
            Authenticator authenticator,
            IngestService ingestService) {
        this.socket = socket;
        this.codec = codec;
        this.catalogs = catalogs;
        this.authenticator = authenticator;
        this.ingestService = ingestService;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        scheduleIdleTimeout();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, IngestMessage message) {
        if (isEnded) {
            return;
        }
        if (message instanceof Changes(byte[] encodedBatch) && stream != null) {
            checkStillAuthorized();
            stream.appendBatch(encodedBatch);
        } else if (message instanceof IngestMessage.Challenge(String user, String scramMessage)
                && login == null
                && !hasRequest) {
            login = new Login(user, authenticator.startExchange(user, scramMessage));
            var _ = socket.writeAndFlush(new IngestMessage.Challenge(user, login.exchange.getServerFirstMessage()));
        } else if (message instanceof Request request && !hasRequest) {
            hasRequest = true;
            attempt = request.attempt();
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
    public void channelInactive(ChannelHandlerContext context) {
        if (stream != null) {
            stream.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        Throwable cause = error instanceof DecoderException && error.getCause() != null ? error.getCause() : error;
        if (cause instanceof LivemirrorException rejection) {
            onRejected(rejection);
            return;
        }
        if (!(cause instanceof SocketException)) {
            LOGGER.warn(
                    "Closing the ingest connection from {}: {}",
                    socket.remoteAddress(),
                    cause.getClass().getName());
        }
        var _ = socket.close();
    }

    @Override
    public @Nullable ConnectionAttempt getAttempt() {
        return attempt;
    }

    @Override
    public void onAccepted(long generation) {
        var _ = socket.write(new IngestMessage.Accepted(generation));
    }

    @Override
    public void onOpened(long savedSequence, long watermarkMicros) {
        onSaved(savedSequence, watermarkMicros, 0);
    }

    @Override
    public void onSaved(long savedSequence, long watermarkMicros, long savedBatchCount) {
        var _ = socket.writeAndFlush(new Progress(savedSequence, watermarkMicros, savedBatchCount));
    }

    @Override
    public void onNotLeader(int leaderNodeId) {
        NodeDefinition leader = catalogs.getCatalog().nodes().get(leaderNodeId);
        sendLastMessage(new IngestMessage.Redirect(leader == null ? null : formatAddress(leader)));
    }

    @Override
    public void onRejected(LivemirrorException error) {
        sendLastMessage(IngestMessage.Failure.fromException(error));
    }

    private void handleRequest(Request request) {
        try {
            if (request.protocolVersion() != IngestMessage.PROTOCOL_VERSION) {
                throw LivemirrorException.createUnsupported("ingest protocol version " + request.protocolVersion());
            }
            String client = "an ingest connection from " + socket.remoteAddress();
            RoleDefinition role = login == null
                    ? authenticator.authenticate(request.user(), request.password(), client)
                    : authenticator.authenticateProof(
                            login.user, login.exchange, String.valueOf(request.password()), client);
            SourceDefinition source = request.sourceName() == null ? null : findSource(request.sourceName(), role);
            if (source != null && request.opensStream()) {
                socket.eventLoop().execute(() -> openStream(role, source));
            } else {
                Catalog catalog = catalogs.getCatalog();
                sendLastMessage(new IngestMessage.Description(
                        catalog.tables().values().stream()
                                .map(TableDefinition::schema)
                                .toList(),
                        catalog.nodes().values().stream()
                                .map(IngestConnection::formatAddress)
                                .toList(),
                        catalog.tables().values().stream()
                                .collect(Collectors.toMap(
                                        table -> table.schema().id(), TableDefinition::formerColumnIds))));
            }
        } catch (LivemirrorException e) {
            onRejected(e);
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
        if (!role.canIngest(source.id())) {
            throw new LivemirrorException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "role \"%s\" may not ingest into source \"%s\"".formatted(role.name(), name));
        }
        if (source.postgres() != null) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "source \"%s\" follows PostgreSQL, so a client cannot push its log".formatted(name));
        }
        return source;
    }

    private void openStream(RoleDefinition role, SourceDefinition source) {
        if (socket.isActive()) {
            roleId = role.id();
            sourceId = source.id();
            codec.allowBatches();
            stream = ingestService.openStream(source.id(), this);
        }
    }

    /** Applies a REVOKE or DROP ROLE to a stream that is already open. */
    private void checkStillAuthorized() {
        Catalog catalog = catalogs.getCatalog();
        if (catalog.version() != authorizedVersion) {
            RoleDefinition role = catalog.roles().get(roleId);
            if (role == null || (catalog.sources().containsKey(sourceId) && !role.canIngest(sourceId))) {
                throw new LivemirrorException(
                        SqlState.INSUFFICIENT_PRIVILEGE, "the right to ingest into this source was revoked");
            }
            authorizedVersion = catalog.version();
        }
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
                            if (stream == null || isEnded) {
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
                var _ = socket.writeAndFlush(new IngestMessage.KeepAlive());
            }
            var _ = socket.eventLoop()
                    .schedule(this::sendKeepAlives, KEEP_ALIVE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private static String formatAddress(NodeDefinition node) {
        return (node.host().contains(":") ? "[" + node.host() + "]" : node.host()) + ":" + node.ingestPort();
    }
}
