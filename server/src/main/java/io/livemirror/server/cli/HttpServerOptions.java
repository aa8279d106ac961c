package io.livemirror.server.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.livemirror.server.http.AdministrationClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name the node which performs an administrative action. */
final class HttpServerOptions {
    @Option(names = "--server", paramLabel = "HOST:PORT", description = "A node's HTTP port.")
    private String server = "127.0.0.1:5442";

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    AdministrationClient connect() throws IOException, InterruptedException {
        return new AdministrationClient(credentials.createCredentials(), server);
    }

    void printAction(String action, Map<String, Object> request) throws IOException, InterruptedException {
        System.out.println(performAction(action, request).path("message").asText());
    }

    void completeAction(String action, int nodeId) throws IOException, InterruptedException {
        try (AdministrationClient client = connect()) {
            client.completeAction(action, nodeId, System.out::println);
        }
    }

    JsonNode performAction(String action, Map<String, Object> request) throws IOException, InterruptedException {
        try (AdministrationClient client = connect()) {
            return client.performAction(action, request, JsonNode.class);
        }
    }
}
