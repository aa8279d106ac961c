package io.livemirror.connector.trino;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.postgresql.Driver;

/** Opens connections to the cluster's SQL ports. Thread-safe. */
final class SqlClient {
    private final CatalogOptions options;

    SqlClient(CatalogOptions options) {
        this.options = options;
    }

    /** Connects to the first that answers of {@code replicaAddresses}, and then of the configured servers in random order. */
    SqlConnection openConnection(List<String> replicaAddresses) {
        List<String> addresses = new ArrayList<>(options.servers());
        Collections.shuffle(addresses);
        if (options.connectsToReplicas()) {
            addresses.addAll(0, replicaAddresses);
        }
        String url =
                addresses.stream().distinct().collect(Collectors.joining(",", "jdbc:postgresql://", "/livemirror"));
        try {
            // DriverManager does not find drivers in a plugin's class loader.
            return new SqlConnection(options.tls().openConnection(new Driver(), url, options.driverProperties()));
        } catch (SQLException e) {
            throw ConnectorError.convertFailure(e);
        }
    }
}
