package io.livemirror.cluster.catalog;

import java.util.HashMap;
import java.util.Map;

/**
 * The PostgreSQL database that a source follows.
 *
 * @param connectionUrl can contain a password, so it never appears in logs, errors or system tables
 * @param options the WITH clause of CREATE SOURCE
 * @param reloadCounts the number of RELOAD TABLE statements by table id; the connector reloads when one changes
 */
public record PostgresOrigin(
        String connectionUrl, String publicationName, Map<String, String> options, Map<Integer, Integer> reloadCounts) {
    public PostgresOrigin {
        options = Map.copyOf(options);
        reloadCounts = Map.copyOf(reloadCounts);
    }

    public PostgresOrigin withConnectionUrl(String url) {
        return new PostgresOrigin(url, publicationName, options, reloadCounts);
    }

    public PostgresOrigin withReload(int tableId) {
        Map<Integer, Integer> counts = new HashMap<>(reloadCounts);
        counts.merge(tableId, 1, Integer::sum);
        return new PostgresOrigin(connectionUrl, publicationName, options, counts);
    }

    @Override
    public String toString() {
        return "PostgresOrigin[publicationName=" + publicationName + "]";
    }
}
