package io.livemirror.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.livemirror.server.local.FreePorts;
import io.livemirror.server.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AdministrationClientTest {
    @Test
    void actionThatAProxyResendsIsExecutedOnce() throws Exception {
        AtomicInteger executionCount = new AtomicInteger();
        RequestHandler routes = (method, _, _, _, _, _) -> HttpResponse.createJson(
                200, Map.of("alive", true, "count", method.equals("POST") ? executionCount.incrementAndGet() : 0));
        int port = FreePorts.findBasePort();
        HttpServer proxy = null;
        try (HttpListener _ = new HttpListener(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), port), null, "localhost", routes);
                HttpClient upstream = HttpClient.newHttpClient()) {
            proxy = HttpServer.create(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    0,
                    "/",
                    exchange -> forwardTwice(exchange, upstream, port));
            proxy.start();
            try (AdministrationClient client = new AdministrationClient(
                    Credentials.INSECURE, "127.0.0.1:" + proxy.getAddress().getPort())) {
                for (int expectedCount = 1; expectedCount <= 2; expectedCount++) {
                    assertThat(client.performAction("recover", Map.of(), Map.class)
                                    .get("count"))
                            .isEqualTo(expectedCount);
                }
            }
        } finally {
            if (proxy != null) {
                proxy.stop(0);
            }
            FreePorts.releaseRange(port);
        }
    }

    @Test
    void actionWithAnIdIsNotExecutedByANodeThatIgnoresIds() throws Exception {
        AtomicInteger attemptCount = new AtomicInteger();
        HttpServer balancer =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        exchange.getRequestBody().readAllBytes();
                        // The first attempt reaches 0.5.0, which executes a path that it knows.
                        boolean reachesEarlierRelease =
                                exchange.getRequestMethod().equals("POST") && attemptCount.incrementAndGet() == 1;
                        boolean isKnownPath =
                                exchange.getRequestURI().getPath().startsWith(HttpRoutes.ADMINISTRATION_PREFIX);
                        byte[] body = HttpResponse.JSON.writeValueAsBytes(
                                Map.of("alive", true, "request_id", "id", "earlier_release", reachesEarlierRelease));
                        exchange.sendResponseHeaders(reachesEarlierRelease && !isKnownPath ? 404 : 200, body.length);
                        exchange.getResponseBody().write(body);
                    }
                });
        balancer.start();
        try (AdministrationClient client = new AdministrationClient(
                Credentials.INSECURE, "127.0.0.1:" + balancer.getAddress().getPort())) {
            assertThat(client.performAction("recover", Map.of(), Map.class).get("earlier_release"))
                    .isEqualTo(false);
        } finally {
            balancer.stop(0);
        }
    }

    private static void forwardTwice(HttpExchange exchange, HttpClient upstream, int port) throws IOException {
        try (exchange) {
            HttpRequest.Builder request = HttpRequest.newBuilder(
                            URI.create("http://127.0.0.1:" + port + exchange.getRequestURI()))
                    .method(
                            exchange.getRequestMethod(),
                            HttpRequest.BodyPublishers.ofByteArray(
                                    exchange.getRequestBody().readAllBytes()));
            String requestId = exchange.getRequestHeaders().getFirst("Idempotency-Key");
            if (requestId != null) {
                request.header("Idempotency-Key", requestId);
            }
            upstream.sendAsync(request.build(), BodyHandlers.discarding()).join();
            var response = upstream.sendAsync(request.build(), BodyHandlers.ofByteArray())
                    .join();
            exchange.sendResponseHeaders(response.statusCode(), response.body().length);
            exchange.getResponseBody().write(response.body());
        }
    }
}
