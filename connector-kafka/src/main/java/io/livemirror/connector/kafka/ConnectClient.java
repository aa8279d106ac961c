package io.livemirror.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.connector.runtime.session.SourceUrl;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a Debezium connector's configuration and stored offset from Kafka Connect's REST interface. No message quotes a response. */
record ConnectClient(URI url, String prefix) {
    static final String PARAMETER_NAME = "connect.url";

    /** The value of {@link #PARAMETER_NAME} with which the operator vouches for the settings. */
    static final String NO_URL = "none";

    private static final int TIMEOUT_MILLIS = 15_000;
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /** Returns null for {@link #NO_URL}. */
    static @Nullable ConnectClient parse(@Nullable String text, String prefix) {
        if (text == null) {
            throw Remedies.createError(
                    "Debezium's settings cannot be verified; add ?connect.url=http://HOST:8083, the REST interface of Kafka Connect, to the source's URL");
        }
        if (text.equals(NO_URL)) {
            return null;
        }
        try {
            URI url = new URI(text.replaceFirst("/+$", ""));
            if (url.getHost() != null && text.matches("https?://[^?#]+")) {
                return new ConnectClient(url, prefix);
            }
        } catch (URISyntaxException _) {
            // Its message would quote a password.
        }
        throw SourceUrl.createError("connect.url must have the form http[s]://host:port, or be none");
    }

    DebeziumSettings fetchSettings() {
        List<JsonNode> connectors = fetchJson("/connectors?expand=info&expand=status")
                .valueStream()
                .filter(connector ->
                        connector.at("/info/config/topic.prefix").asText().equals(prefix))
                .toList();
        List<JsonNode> candidates = connectors.stream()
                .filter(connector -> connectors.size() == 1
                        || !connector.at("/status/connector/state").asText().equals("STOPPED"))
                .toList();
        if (candidates.size() != 1) {
            throw Remedies.createError("Kafka Connect at %s has %d connectors with topic.prefix=%s, and must have one"
                    .formatted(formatAddress(), connectors.size(), prefix));
        }
        return parseSettings(candidates.getFirst().at("/info/config"));
    }

    /** Returns whether the connector has a task, with safe settings. A task gets them only when the previous one stops. */
    boolean hasSafeTask(String connectorName) {
        JsonNode tasks = fetchConnectorJson(connectorName, "tasks");
        return !tasks.isEmpty()
                && tasks.valueStream()
                        .allMatch(task -> parseSettings(task.path("config"))
                                .listProblems()
                                .isEmpty());
    }

    /** Kafka Connect stores an offset only after the brokers have acknowledged all records up to it. */
    JsonNode fetchOffset(String connectorName) {
        return fetchConnectorJson(connectorName, "offsets")
                .path("offsets")
                .valueStream()
                .filter(entry -> entry.at("/partition/server").asText().equals(prefix))
                .findFirst()
                .orElseGet(MAPPER::missingNode)
                .path("offset");
    }

    private static DebeziumSettings parseSettings(JsonNode config) {
        return new DebeziumSettings(config.propertyStream()
                .filter(setting -> setting.getValue().isTextual())
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        setting -> setting.getValue().asText().strip())));
    }

    private JsonNode fetchConnectorJson(String connectorName, String resourceName) {
        return fetchJson("/connectors/%s/%s"
                .formatted(URLEncoder.encode(connectorName, UTF_8).replace("+", "%20"), resourceName));
    }

    private JsonNode fetchJson(String path) {
        String failure;
        try {
            HttpURLConnection connection =
                    (HttpURLConnection) URI.create(url + path).toURL().openConnection();
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            connection.setInstanceFollowRedirects(false);
            connection.setRequestProperty("Accept", "application/json");
            if (url.getUserInfo() != null) {
                connection.setRequestProperty(
                        "Authorization",
                        "Basic "
                                + Base64.getEncoder()
                                        .encodeToString(url.getUserInfo().getBytes(UTF_8)));
            }
            if (connection.getResponseCode() == HttpURLConnection.HTTP_OK) {
                try (InputStream body = connection.getInputStream()) {
                    return MAPPER.readTree(body);
                }
            }
            failure = "HTTP status " + connection.getResponseCode();
            connection.disconnect();
        } catch (IOException exception) {
            failure = exception.getClass().getSimpleName();
        }
        throw new LivemirrorException(
                SqlState.CONNECTION_FAILURE,
                "Kafka Connect at %s, which connect.url names, cannot be read: %s".formatted(formatAddress(), failure));
    }

    private String formatAddress() {
        return url.getHost() + (url.getPort() < 0 ? "" : ":" + url.getPort());
    }
}
