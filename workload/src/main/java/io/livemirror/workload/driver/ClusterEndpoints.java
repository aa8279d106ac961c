package io.livemirror.workload.driver;

import io.livemirror.client.ClientOptions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;

/** The addresses of a cluster's nodes, each as {@code host:port}. */
public record ClusterEndpoints(List<String> sqlAddresses, List<String> ingestAddresses, List<String> httpAddresses) {
    /** Assumes the default layout, in which a node's SQL, ingest and HTTP ports are consecutive. */
    public static ClusterEndpoints fromIngestAddresses(List<String> ingestAddresses) {
        List<String> validAddresses = ClientOptions.forServers(ingestAddresses).servers();
        return new ClusterEndpoints(shiftPorts(validAddresses, -1), validAddresses, shiftPorts(validAddresses, 1));
    }

    /** Connects to the node with {@code nodeIndex} modulo the node count. The password is {@code LIVEMIRROR_PASSWORD}, if set. */
    public Connection openConnection(int nodeIndex, Duration socketTimeout) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", "livemirror");
        properties.setProperty("password", System.getenv().getOrDefault("LIVEMIRROR_PASSWORD", ""));
        properties.setProperty("connectTimeout", Long.toString(Math.min(socketTimeout.toSeconds(), 10)));
        properties.setProperty("socketTimeout", Long.toString(socketTimeout.toSeconds()));
        properties.setProperty("options", "-c client_min_messages=warning");
        String address = sqlAddresses.get(Math.floorMod(nodeIndex, sqlAddresses.size()));
        return DriverManager.getConnection("jdbc:postgresql://" + address + "/livemirror", properties);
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
