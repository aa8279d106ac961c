package io.livemirror.pgwire.server;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.security.ScramExchange;
import io.livemirror.definition.security.ScramVerifier;
import io.livemirror.definition.setting.StartupOptions;
import io.livemirror.pgwire.protocol.FrontendMessage;
import io.livemirror.pgwire.protocol.MessageReader;
import io.livemirror.session.SqlService;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs a connection up to the end of authentication: TLS, cancel requests, the startup message and SCRAM. */
final class StartupHandler {
    private static final int PROTOCOL_VERSION = 3 << 16;
    private static final int CANCEL_REQUEST = 1234 << 16 | 5678;
    private static final int SSL_REQUEST = 1234 << 16 | 5679;
    private static final int GSS_REQUEST = 1234 << 16 | 5680;
    private static final int AUTHENTICATION_OK = 0;
    private static final int AUTHENTICATION_SASL = 10;
    private static final int AUTHENTICATION_SASL_CONTINUE = 11;
    private static final int AUTHENTICATION_SASL_FINAL = 12;
    private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";

    /** An authenticated role, and the settings of its startup message. */
    record Login(RoleDefinition role, Map<String, String> settings) {}

    private final SqlService service;
    private final PgwireOptions options;
    private ClientSocket socket;
    private @Nullable RoleDefinition requestedRole;

    StartupHandler(ClientSocket socket, SqlService service, PgwireOptions options) {
        this.socket = socket;
        this.service = service;
        this.options = options;
    }

    /** Returns the socket, which is another object once TLS has started. */
    ClientSocket getSocket() {
        return socket;
    }

    @Nullable
    RoleDefinition findRequestedRole() {
        return requestedRole;
    }

    /** Returns null if the connection only carried a cancel request. */
    @Nullable
    Login acceptLogin() throws IOException {
        FrontendMessage message = socket.readStartupMessage();
        int code = message.readInt();
        for (int requestCount = 0; requestCount < 2 && (code == SSL_REQUEST || code == GSS_REQUEST); requestCount++) {
            if (code == SSL_REQUEST && options.tlsContext() != null && !socket.usesTls()) {
                socket = socket.startTls(options.tlsContext());
            } else {
                socket.declineEncryption();
            }
            message = socket.readStartupMessage();
            code = message.readInt();
        }
        if (code == CANCEL_REQUEST) {
            service.cancelStatement(message.readInt(), message.readInt());
            return null;
        }
        Map<String, String> parameters = readParameters(message, code);
        if (options.tlsContext() != null && !socket.usesTls()) {
            throw new LivemirrorException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                    "this server requires TLS; connect with sslmode=verify-full");
        }
        String roleName = parameters.remove("user");
        if (roleName == null || roleName.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the startup message has no user name");
        }
        return new Login(authenticateRole(roleName), extractSettings(parameters));
    }

    private Map<String, String> readParameters(FrontendMessage message, int version) {
        if (version >>> 16 != PROTOCOL_VERSION >>> 16) {
            throw LivemirrorException.createUnsupported(
                    "frontend protocol " + (version >>> 16) + "." + (version & 0xFFFF));
        }
        Map<String, String> parameters = new LinkedHashMap<>();
        for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
            parameters.put(name, message.readString());
        }
        List<String> protocolOptions = parameters.keySet().stream()
                .filter(name -> name.startsWith(PROTOCOL_OPTION_PREFIX))
                .toList();
        if (version != PROTOCOL_VERSION || !protocolOptions.isEmpty()) {
            socket.getResponses().writeProtocolNegotiation(PROTOCOL_VERSION, protocolOptions);
            protocolOptions.forEach(parameters::remove);
        }
        return parameters;
    }

    private static Map<String, String> extractSettings(Map<String, String> parameters) {
        String database = Objects.requireNonNullElse(parameters.remove("database"), "");
        if (!database.isEmpty() && !database.equals(Catalog.DEFAULT_NAME)) {
            throw new LivemirrorException(
                    SqlState.INVALID_CATALOG_NAME,
                    "database \"%s\" does not exist; the only database is \"%s\""
                            .formatted(database, Catalog.DEFAULT_NAME));
        }
        if (!Set.of("false", "off", "no", "0")
                .contains(Objects.requireNonNullElse(parameters.remove("replication"), "off"))) {
            throw LivemirrorException.createUnsupported("a replication connection");
        }
        Map<String, String> settings =
                StartupOptions.parseSettings(Objects.requireNonNullElse(parameters.remove("options"), ""));
        settings.putAll(parameters);
        return settings;
    }

    private RoleDefinition authenticateRole(String roleName) throws IOException {
        Catalog catalog = service.getCatalog();
        RoleDefinition role = catalog.findRole(roleName);
        requestedRole = role;
        if (options.requiresPassword() || (role != null && role.scramVerifier() != null)) {
            verifyPassword(roleName, ScramVerifier.forRole(catalog, roleName));
        }
        socket.getResponses().writeAuthentication(AUTHENTICATION_OK, new byte[0]);
        if (role == null) {
            throw new LivemirrorException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "role \"%s\" does not exist".formatted(roleName));
        }
        return role;
    }

    private void verifyPassword(String roleName, ScramVerifier verifier) throws IOException {
        byte[] certificateHash = socket.findCertificateHash();
        String mechanisms = String.join("\0", ScramExchange.listMechanisms(certificateHash != null)) + "\0\0";
        FrontendMessage first = requestResponse(AUTHENTICATION_SASL, mechanisms);
        String mechanismName = first.readString();
        byte[] clientFirst = Objects.requireNonNullElse(first.readValue(), new byte[0]);
        ScramExchange exchange = new ScramExchange(
                verifier, certificateHash, mechanismName, new String(clientFirst, StandardCharsets.UTF_8));
        FrontendMessage last = requestResponse(AUTHENTICATION_SASL_CONTINUE, exchange.getServerFirstMessage());
        String serverFinal = exchange.verifyProof(new String(last.readRemainingBytes(), StandardCharsets.UTF_8));
        if (serverFinal == null) {
            throw new LivemirrorException(
                    SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + roleName + "\"");
        }
        socket.getResponses()
                .writeAuthentication(AUTHENTICATION_SASL_FINAL, serverFinal.getBytes(StandardCharsets.UTF_8));
    }

    private FrontendMessage requestResponse(int code, String data) throws IOException {
        socket.getResponses().writeAuthentication(code, data.getBytes(StandardCharsets.UTF_8));
        socket.getResponses().flush();
        FrontendMessage response = socket.readMessage(MessageReader.MAX_STARTUP_MESSAGE_BYTES, 0, _ -> {});
        if (response.getType() != 'p') {
            throw new LivemirrorException(
                    SqlState.PROTOCOL_VIOLATION,
                    "expected a SASL response, got message type " + (int) response.getType());
        }
        return response;
    }
}
