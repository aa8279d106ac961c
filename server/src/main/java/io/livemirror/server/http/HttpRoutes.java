package io.livemirror.server.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.time.Clock;
import io.livemirror.server.error.ErrorMessages;
import io.livemirror.server.security.Authenticator;
import io.livemirror.session.ScriptOutcome;
import io.livemirror.session.SqlService;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps HTTP requests to the node's services. Every path but the health checks needs a role. */
public record HttpRoutes(
        Authenticator authenticator,
        Supplier<NodeHealth> health,
        Function<RoleDefinition, String> metrics,
        SqlService sql,
        Administration administration)
        implements RequestHandler {
    /** The console shows this many rows of a result. */
    private static final int MAX_ROW_COUNT = 1000;

    static final String ADMINISTRATION_PREFIX = "/api/admin/";
    private static final Map<String, String> CONSOLE_FILE_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

    @Override
    public HttpResponse respond(
            String method,
            String path,
            @Nullable String authorization,
            byte[] body,
            String clientAddress,
            BooleanSupplier isAbandoned)
            throws IOException {
        if (NodeHealth.isHealthCheck(path)) {
            return health.get().createResponse(path);
        }
        RoleDefinition role = authenticate(authenticator, authorization, clientAddress);
        if (path.startsWith("/api/")) {
            return method.equals("POST")
                    ? callApi(role, path, parseBody(body), isAbandoned)
                    : HttpResponse.createError(HTTP_BAD_METHOD, "use POST");
        }
        if (path.equals("/metrics")) {
            return new HttpResponse(
                    HTTP_OK,
                    "text/plain; version=0.0.4; charset=utf-8",
                    metrics.apply(role).getBytes(UTF_8));
        }
        return readConsoleFile(path.equals("/") ? "/index.html" : path);
    }

    static void requireAdministrator(RoleDefinition role) {
        if (!role.administrator()) {
            throw new LivemirrorException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "role \"%s\" is not an administrator".formatted(role.name()));
        }
    }

    private HttpResponse callApi(RoleDefinition role, String path, JsonNode request, BooleanSupplier isAbandoned) {
        if (path.equals("/api/query")) {
            Map<String, String> settings =
                    Map.of("application_name", request.path("application_name").asText("http"));
            return sql.runScript(
                    role,
                    settings,
                    request.path("sql").asText(),
                    MAX_ROW_COUNT,
                    isAbandoned,
                    HttpRoutes::encodeOutcome);
        }
        if (path.equals("/api/console")) {
            return sql.runMonitoringQuery(
                    role,
                    ConsoleQueries.SETTINGS,
                    ConsoleQueries.formatQuery(request),
                    MAX_ROW_COUNT,
                    isAbandoned,
                    HttpRoutes::encodeOutcome);
        }
        if (!path.startsWith(ADMINISTRATION_PREFIX)) {
            return HttpResponse.createError(HTTP_NOT_FOUND, "the path does not exist");
        }
        requireAdministrator(sql.confirmLogin(role));
        try {
            return administration.respond(path.substring(ADMINISTRATION_PREFIX.length()), request);
        } catch (IOException e) {
            throw new LivemirrorException(SqlState.IO_ERROR, ErrorMessages.describe(e), e);
        }
    }

    private static HttpResponse encodeOutcome(ScriptOutcome outcome) {
        Map<String, Object> fields =
                Map.of("results", outcome.results(), "finished_at_micros", Clock.SYSTEM.getWallMicros());
        return outcome.error() == null
                ? HttpResponse.createJson(HTTP_OK, fields)
                : HttpResponse.fromException(outcome.error(), fields);
    }

    static RoleDefinition authenticate(
            Authenticator authenticator, @Nullable String authorization, String clientAddress) {
        if (authorization == null) {
            return authenticator.authenticate(Catalog.DEFAULT_NAME, null, null);
        }
        try {
            String[] credentials = new String(
                            Base64.getDecoder().decode(authorization.replaceFirst("(?i)^Basic +", "")), UTF_8)
                    .split(":", 2);
            return authenticator.authenticate(
                    credentials[0],
                    credentials.length == 2 ? credentials[1] : null,
                    "an HTTP request from " + clientAddress);
        } catch (IllegalArgumentException e) {
            throw new LivemirrorException(
                    SqlState.INVALID_PASSWORD, "the Authorization header is not Basic authentication", e);
        }
    }

    static JsonNode parseBody(byte[] body) throws IOException {
        try {
            return HttpResponse.JSON.readTree(body);
        } catch (JsonProcessingException e) {
            throw new LivemirrorException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "the body is not JSON: " + e.getOriginalMessage(), e);
        }
    }

    private static HttpResponse readConsoleFile(String path) throws IOException {
        String type = CONSOLE_FILE_TYPES.get(path.replaceFirst("^/[a-z]+\\.", ""));
        try (InputStream file = type == null ? null : HttpRoutes.class.getResourceAsStream("/console" + path)) {
            return file == null
                    ? HttpResponse.createError(HTTP_NOT_FOUND, "the path does not exist")
                    : new HttpResponse(HTTP_OK, type + "; charset=utf-8", file.readAllBytes());
        }
    }
}
