package io.livemirror.server.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.server.error.ErrorMessages;
import io.livemirror.server.security.Authenticator;
import java.io.IOException;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The HTTP interface of a node that cannot start without the administrative action {@code actionName}. */
public record WaitingRoutes(Authenticator authenticator, Supplier<String> reason, String actionName, Action action)
        implements RequestHandler {
    /** Performs a request, and returns a message for the operator. */
    public interface Action {
        String performAction(JsonNode request) throws IOException;
    }

    @Override
    public HttpResponse respond(
            String method,
            String path,
            @Nullable String authorization,
            byte[] body,
            String clientAddress,
            BooleanSupplier isAbandoned) {
        if (NodeHealth.isHealthCheck(path)) {
            return NodeHealth.NOT_READY.createResponse(path);
        }
        RoleDefinition role = HttpRoutes.authenticate(authenticator, authorization, clientAddress);
        if (!path.equals(HttpRoutes.ADMINISTRATION_PREFIX + actionName)) {
            return HttpResponse.createJson(
                    HTTP_UNAVAILABLE,
                    Map.of(
                            "error",
                            "this node waits to start: " + reason.get(),
                            "sql_state",
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.getCode()));
        }
        if (!method.equals("POST")) {
            return HttpResponse.createError(HTTP_BAD_METHOD, "use POST");
        }
        HttpRoutes.requireAdministrator(role);
        try {
            return HttpResponse.createJson(
                    HTTP_OK, new Administration.Outcome(action.performAction(HttpRoutes.parseBody(body)), true));
        } catch (IOException e) {
            throw new LivemirrorException(SqlState.IO_ERROR, ErrorMessages.describe(e), e);
        }
    }
}
