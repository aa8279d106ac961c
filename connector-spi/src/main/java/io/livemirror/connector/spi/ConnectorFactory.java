package io.livemirror.connector.spi;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.function.Consumer;

/**
 * The entry point of the module for one kind of database, found with {@link ServiceLoader}. It starts a node's
 * {@link SourceConnector}, and serves the commands that need no node. See docs/internals/connectors.md.
 */
public interface ConnectorFactory {
    /** A database can be mirrored if it has no problems. Each problem names its remedy. */
    record CheckReport(int tableCount, List<String> problems, List<String> warnings) {}

    static List<ConnectorFactory> loadFactories() {
        return ServiceLoader.load(ConnectorFactory.class).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
    }

    /** Returns the lower-case word after FROM in CREATE SOURCE. The catalog stores it, so it never changes. */
    String getName();

    /** Returns the schemes by which the command line recognizes this connector's URLs. */
    List<String> listUrlSchemes();

    SourceConnector createConnector(ConnectorServices services) throws IOException;

    /** Serves {@code livemirror source check}, and changes nothing in the database. */
    CheckReport checkDatabase(String url, Map<String, String> options);

    /**
     * Serves {@code livemirror source compare}, and returns whether all tables are equal.
     *
     * @param mirror a SQL connection to the cluster, which the caller closes
     * @param results receives one line for each table
     */
    boolean compareTables(
            String url, Map<String, String> options, Connection mirror, String sourceName, Consumer<String> results)
            throws SQLException;
}
