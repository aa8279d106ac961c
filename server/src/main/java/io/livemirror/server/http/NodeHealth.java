package io.livemirror.server.http;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import java.util.Map;

/** The answer to the health checks.  */
public record NodeHealth(boolean ready, boolean warm) {
    public static final NodeHealth NOT_READY = new NodeHealth(false, false);

    static boolean isHealthCheck(String path) {
        return path.equals("/health") || path.equals("/health/ready") || path.equals("/health/warm");
    }

    HttpResponse createResponse(String path) {
        boolean isHealthy = switch (path) {
            case "/health/ready" -> ready;
            case "/health/warm" -> warm;
            default -> true;
        };
        return HttpResponse.createJson(
                isHealthy ? HTTP_OK : HTTP_UNAVAILABLE, Map.of("alive", true, "ready", ready, "warm", warm));
    }
}
