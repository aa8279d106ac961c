package io.livemirror.connector.trino;

import io.trino.spi.connector.SchemaTableName;

/**
 * A mirrored table or a view, with its names as Livemirror spells them.
 *
 * @param estimatedRowCount negative if it is unknown
 */
public record RemoteRelation(String schemaName, String name, long oid, boolean isView, double estimatedRowCount) {
    /** Returns the name in Trino, which is in lower case. */
    SchemaTableName toTrinoName() {
        return new SchemaTableName(schemaName, name);
    }

    String quoteName() {
        return SqlText.quoteIdentifier(schemaName) + "." + SqlText.quoteIdentifier(name);
    }
}
