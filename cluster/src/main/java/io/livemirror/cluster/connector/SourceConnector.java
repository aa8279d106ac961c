package io.livemirror.cluster.connector;

import io.livemirror.cluster.catalog.PostgresOrigin;
import io.livemirror.core.schema.TableSchema;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The work on a PostgreSQL server that DDL on a source {@code FROM POSTGRES} needs. Methods run on the session's thread,
 * may block, and throw a {@code LivemirrorException} whose message never contains the password. The session adds,
 * changes and removes the source in the catalog, and the connector's replication follows the catalog.
 */
public interface SourceConnector {
    /**
     * What {@code system.sources} shows about one source that a node follows.
     *
     * @param loadProgress describes the initial load or reload, or is null if none is running
     * @param retainedWalBytes the WAL that the source keeps for the replication slot, or null if unknown
     */
    record ConnectorStatus(
            int sourceId,
            @Nullable String loadProgress,
            @Nullable Long retainedWalBytes,
            @Nullable String error) {}

    /** Returns the sources that this node follows now. It does not block, and any thread may call it. */
    List<ConnectorStatus> listLocalStatuses();

    /**
     * Checks the server's settings, privileges and keys before CREATE SOURCE, and returns the published tables. Table
     * ids are ignored: the session creates the missing schemas and tables together with the source.
     */
    List<TableSchema> checkSource(
            String sourceName, String connectionUrl, String publicationName, Consumer<String> warnings);

    /** Returns the form of {@code connectionUrl} that the catalog stores. */
    String encryptUrl(String connectionUrl);

    /** Makes every copy of a stored URL unreadable. */
    void eraseUrl(String storedUrl);

    /** Checks, before ALTER SOURCE ... CONNECTION, that the server at {@code origin} continues the history. */
    void checkConnectionChange(int sourceId, PostgresOrigin origin);

    /** Drops the slot of {@code origin} if this cluster owns it. The source was dropped, finished or reloaded from another server. */
    void releaseSource(int sourceId, String sourceName, PostgresOrigin origin);
}
