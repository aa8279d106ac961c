package io.livemirror.catalog;

import java.util.List;

/**
 * What is known of the tables outside a PostgreSQL source's publication, whose rows must gain no reader if they enter it.
 *
 * @param maxInitialOid the highest OID of a table in the source's first reading of its database, unsigned. Only release 0.6.0 reads it.
 */
public record PublicationHistory(int maxInitialOid, List<RemovedTable> removedTables) {
    public PublicationHistory {
        removedTables = List.copyOf(removedTables);
    }

    public PublicationHistory withCurrentRestrictions(Catalog catalog) {
        return new PublicationHistory(
                maxInitialOid,
                removedTables.stream()
                        .map(table -> table.withCurrentRestrictions(catalog))
                        .toList());
    }
}
