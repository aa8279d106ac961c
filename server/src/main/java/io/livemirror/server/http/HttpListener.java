package io.livemirror.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.livemirror.core.error.LivemirrorException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link RequestHandler}, and refuses requests that a page of another site could make a browser send. */
public final class HttpListener implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpListener.class);
    private static final int MAX_BODY_BYTES = 1 << 20;

    private static final int MAX_CONNECTION_COUNT = 256;
    /** The time in which a client must send its request, and the time in which it must read the response. */
    private static final int TRANSFER_TIMEOUT_SECONDS = 20;

    private static final int CLOSE_TIMEOUT_SECONDS = 2;
    /** Shorter than the console's timeout, so that it can tell a long request from a lost connection. */
    private static final Duration DUPLICATE_TIMEOUT = Duration.ofSeconds(2);

    /** Longer than the console tries to reach a node again after a lost connection. */
    private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(25);

    static {
        // The JDK's server has no other way to set these, and reads them once.
        System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTION_COUNT));
        System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", Integer.toString(TRANSFER_TIMEOUT_SECONDS));
    }

    private final HttpServer server;
    private final String scheme;
    private final String advertisedHost;
    private final RequestHandler routes;
    private final RequestDeduplicator deduplicator = new RequestDeduplicator(DUPLICATE_TIMEOUT, RECONNECT_TIMEOUT);

    public HttpListener(
            InetSocketAddress address, @Nullable SSLContext tls, String advertisedHost, RequestHandler routes)
            throws IOException {
        this.advertisedHost = advertisedHost;
        this.routes = routes;
        scheme = tls == null ? "http" : "https";
        server = tls == null ? HttpServer.create() : createHttpsServer(tls);
        try {
            server.bind(address, 0);
        } catch (BindException e) {
            throw new IOException(
                    "cannot listen on %s:%d: %s".formatted(address.getHostString(), address.getPort(), e.getMessage()),
                    e);
        }
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::handleExchange);
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    /** Frees the port, and lets the running requests finish. */
    public void closeAfterResponses() {
        server.stop(CLOSE_TIMEOUT_SECONDS);
    }

    private static HttpServer createHttpsServer(SSLContext tls) throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        return server;
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        CompletableFuture<Boolean> timeout = new CompletableFuture<>();
        try (exchange) {
            DisconnectionProbe probe = new DisconnectionProbe(exchange);
            HttpResponse response = createResponse(exchange, probe::checkDisconnected);
            // An interrupt closes the connection. The JDK's own response timeout would also count a query's time.
            var _ = timeout.completeOnTimeout(true, TRANSFER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .thenRun(Thread.currentThread()::interrupt);
            if (!probe.stopChecks()) {
                exchange.getResponseHeaders().set("Connection", "close");
            }
            Headers headers = exchange.getResponseHeaders();
            headers.set("Content-Type", response.contentType());
            headers.set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'");
            headers.set("X-Content-Type-Options", "nosniff");
            headers.set("Cache-Control", "no-store");
            if (response.status() == HttpURLConnection.HTTP_UNAUTHORIZED && !isLoggedInPage(exchange)) {
                headers.set("WWW-Authenticate", "Basic realm=\"Livemirror\", charset=\"" + UTF_8 + "\"");
            }
            if (response.status() == RequestDeduplicator.HTTP_MISDIRECTED) {
                // A load balancer can route the next connection to the node that issued the request's id.
                headers.set("Connection", "close");
            }
            boolean sendsBody = !exchange.getRequestMethod().equals("HEAD");
            exchange.sendResponseHeaders(response.status(), sendsBody ? response.body().length : -1);
            if (sendsBody) {
                exchange.getResponseBody().write(response.body());
            }
        } finally {
            timeout.cancel(false);
        }
    }

    /** A challenge would hold the request of a page behind a login dialog, so that the node would seem not to answer. */
    private static boolean isLoggedInPage(HttpExchange exchange) {
        Headers headers = exchange.getRequestHeaders();
        return headers.containsKey("Origin") && headers.containsKey("Authorization");
    }

    private HttpResponse createResponse(HttpExchange exchange, BooleanSupplier isDisconnected) throws IOException {
        Headers headers = exchange.getRequestHeaders();
        String host = headers.getFirst("Host");
        String origin = headers.getFirst("Origin");
        if (host != null && !isOwnHost(host.replaceFirst(":\\d+$", ""))) {
            return HttpResponse.createError(
                    HttpURLConnection.HTTP_FORBIDDEN,
                    "Host is not an IP address, localhost or this node's advertised_host");
        }
        if (origin != null && !origin.equalsIgnoreCase(scheme + "://" + host)) {
            return HttpResponse.createError(HttpURLConnection.HTTP_FORBIDDEN, "Origin is another site");
        }
        byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
            return HttpResponse.createError(
                    HttpURLConnection.HTTP_ENTITY_TOO_LARGE, "the body exceeds %d bytes".formatted(MAX_BODY_BYTES));
        }
        String path = exchange.getRequestURI().getPath();
        if (path.equals(RequestDeduplicator.ID_PATH)) {
            return deduplicator.issueId();
        }
        String requestId = headers.getFirst(RequestDeduplicator.ID_HEADER);
        if (requestId == null) {
            return routeRequest(exchange, path, body, isDisconnected);
        }
        String route = path.startsWith(RequestDeduplicator.PATH_PREFIX + "/")
                ? path.substring(RequestDeduplicator.PATH_PREFIX.length())
                : path;
        return deduplicator.executeOnce(
                requestId,
                route,
                headers.getFirst("Authorization"),
                body,
                isDisconnected,
                isAbandoned -> routeRequest(exchange, route, body, isAbandoned));
    }

    private HttpResponse routeRequest(HttpExchange exchange, String path, byte[] body, BooleanSupplier isAbandoned)
            throws IOException {
        try {
            return routes.respond(
                    exchange.getRequestMethod(),
                    path,
                    exchange.getRequestHeaders().getFirst("Authorization"),
                    body,
                    exchange.getRemoteAddress().getAddress().getHostAddress(),
                    isAbandoned);
        } catch (LivemirrorException e) {
            return HttpResponse.fromException(e);
        } catch (RuntimeException e) {
            LOGGER.error("An HTTP request failed", e);
            return HttpResponse.createError(
                    HttpURLConnection.HTTP_INTERNAL_ERROR, "internal error; see the node's log");
        }
    }

    /** DNS rebinding needs a name that the attacker controls, so addresses are always accepted. */
    private boolean isOwnHost(String name) {
        return name.equalsIgnoreCase(advertisedHost)
                || name.equalsIgnoreCase("localhost")
                || NetUtil.isValidIpV4Address(name)
                || NetUtil.isValidIpV6Address(name);
    }
}
