package io.livemirror.cluster.catalog;

/**
 * The PostgreSQL database that a source follows.
 *
 * @param connectionUrl can contain a password, so it never appears in logs, errors or system tables
 */
public record PostgresOrigin(String connectionUrl, String publicationName) {
    @Override
    public String toString() {
        return "PostgresOrigin[publicationName=" + publicationName + "]";
    }
}
