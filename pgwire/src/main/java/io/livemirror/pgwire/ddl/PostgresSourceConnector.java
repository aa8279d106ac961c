package io.livemirror.pgwire.ddl;

import io.livemirror.core.schema.TableSchema;
import java.util.List;

/**
 * The work on a PostgreSQL server that DDL on a source {@code FROM POSTGRES} needs. Methods run on the session's thread,
 * may block, and throw a {@code LivemirrorException} whose message never contains the password. They do not change the
 * catalog: the session does, and the connector's replication follows the catalog.
 */
public interface PostgresSourceConnector {
    /**
     * Checks the server's settings, privileges and keys before CREATE SOURCE, and returns the published tables. Table
     * ids are ignored: the session creates the missing schemas and tables together with the source.
     */
    List<TableSchema> checkSource(String sourceName, String connectionUrl, String publicationName);

    /** Checks, before ALTER SOURCE ... CONNECTION, that the server at {@code connectionUrl} continues the history. */
    void checkConnectionChange(int sourceId, String connectionUrl);

    /** Checks, before ALTER SOURCE ... RELOAD TABLE, that the source publishes {@code table}. */
    void checkTableReload(int sourceId, TableSchema table);

    /** Drops the replication slot of a source that has been removed from the catalog, or finished. */
    void releaseSource(int sourceId, String sourceName, String connectionUrl);
}
