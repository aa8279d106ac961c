package io.livemirror.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code livemirror admin}. */
@Command(name = "admin", description = "Changes a running cluster, through a node's HTTP port.")
final class AdminCommand {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Command(
            name = "drain",
            description = "Moves all replicas off a node, and returns when it can be stopped for good.")
    void drainNode(
            @Mixin Target target,
            @Parameters(
                            paramLabel = "NODE_ID",
                            description = "The node's id in system.nodes.",
                            showDefaultValue = Visibility.NEVER)
                    int nodeId)
            throws IOException, InterruptedException {
        String previousMessage = "";
        while (true) {
            JsonNode response = target.performAction("drain", Map.of("node_id", nodeId));
            String message = response.path("message").asText();
            if (!message.equals(previousMessage)) {
                System.out.println(message);
            }
            if (response.path("finished").asBoolean()) {
                return;
            }
            previousMessage = message;
            Thread.sleep(POLL_INTERVAL);
        }
    }

    @Command(name = "undrain", description = "Lets a drained node hold replicas again.")
    void undrainNode(
            @Mixin Target target,
            @Parameters(
                            paramLabel = "NODE_ID",
                            description = "The node's id in system.nodes.",
                            showDefaultValue = Visibility.NEVER)
                    int nodeId)
            throws IOException, InterruptedException {
        target.printAction("drain", Map.of("node_id", nodeId, "draining", false));
    }

    @Command(name = "serving-replicas", description = "Sets how many nodes replay each source and answer its queries.")
    void setServingReplicaCount(
            @Mixin Target target,
            @Parameters(paramLabel = "COUNT", description = "From 1 to 5.", showDefaultValue = Visibility.NEVER)
                    int count)
            throws IOException, InterruptedException {
        target.printAction("serving-replicas", Map.of("count", count));
    }

    @Command(
            name = "recover-source",
            description =
                    "Makes the node at --server lead a source that has lost its quorum for good. Saved transactions that only the lost nodes held are lost.")
    void recoverSource(
            @Mixin Target target,
            @Option(
                            names = "--from-checkpoint",
                            description =
                                    "Restarts a source whose logs are all lost from its newest checkpoint in the object store.")
                    boolean isFromCheckpoint,
            @Parameters(paramLabel = "SOURCE", description = "The source's name.") String sourceName)
            throws IOException, InterruptedException {
        target.printAction("recover-source", Map.of("source", sourceName, "from_checkpoint", isFromCheckpoint));
    }

    /** The node that performs an action. */
    static final class Target {
        @Option(names = "--server", paramLabel = "HOST:PORT", description = "A node's HTTP port.")
        private String server = "127.0.0.1:5442";

        @Mixin
        private CredentialOptions credentials = new CredentialOptions();

        void printAction(String action, Map<String, Object> request) throws IOException, InterruptedException {
            System.out.println(performAction(action, request).path("message").asText());
        }

        JsonNode performAction(String action, Map<String, Object> request) throws IOException, InterruptedException {
            JsonNode response = JSON.readTree(credentials
                    .createCredentials()
                    .sendHttpRequest(server, "/api/admin/" + action, JSON.writeValueAsString(request))
                    .body());
            if (response.has("error")) {
                throw new LivemirrorException(
                        SqlState.fromCode(response.path("sql_state").asText()),
                        response.path("error").asText());
            }
            return response;
        }
    }
}
