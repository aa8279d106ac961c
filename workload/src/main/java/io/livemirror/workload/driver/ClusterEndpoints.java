package io.livemirror.workload.driver;

import io.livemirror.client.ClientOptions;
import io.livemirror.server.security.Credentials;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;

/** The addresses of a cluster's nodes, each as {@code host:port}, and the credentials of its clients. */
public record ClusterEndpoints(
        List<String> sqlAddresses, List<String> ingestAddresses, List<String> httpAddresses, Credentials credentials) {
    /** Assumes the default layout, in which a node's SQL, ingest and HTTP ports are consecutive. */
    public static ClusterEndpoints fromIngestAddresses(List<String> ingestAddresses, Credentials credentials) {
        List<String> validAddresses = ClientOptions.forServers(ingestAddresses).servers();
        return new ClusterEndpoints(
                shiftPorts(validAddresses, -1), validAddresses, shiftPorts(validAddresses, 1), credentials);
    }

    /** Returns the endpoints of only the node with {@code nodeIndex}. */
    public ClusterEndpoints selectNode(int nodeIndex) {
        return fromIngestAddresses(List.of(ingestAddresses.get(nodeIndex)), credentials);
    }

    public ClientOptions createClientOptions() {
        return credentials.createClientOptions(ingestAddresses);
    }

    /** Connects to the node with {@code nodeIndex} modulo the node count. */
    public Connection openConnection(int nodeIndex, Duration socketTimeout) throws SQLException {
        Properties properties = new Properties();
        // The socket timeout bounds the login too.
        properties.setProperty("loginTimeout", "0");
        properties.setProperty("connectTimeout", Long.toString(Math.min(socketTimeout.toSeconds(), 10)));
        properties.setProperty("socketTimeout", Long.toString(socketTimeout.toSeconds()));
        properties.setProperty("options", "-c client_min_messages=warning");
        String address = sqlAddresses.get(Math.floorMod(nodeIndex, sqlAddresses.size()));
        return credentials.connect(address, properties);
    }

    private static List<String> shiftPorts(List<String> addresses, int offset) {
        return addresses.stream()
                .map(address -> {
                    int portIndex = address.lastIndexOf(':') + 1;
                    return address.substring(0, portIndex) + (Integer.parseInt(address.substring(portIndex)) + offset);
                })
                .toList();
    }
}
