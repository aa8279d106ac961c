package io.livemirror.cluster.catalog;

import java.util.List;

/**
 * A named query.
 *
 * @param referencedRelationIds the tables and views that the query reads
 */
public record ViewDefinition(
        int id,
        String schemaName,
        String name,
        List<String> columnNames,
        String queryText,
        List<Integer> referencedRelationIds) {
    public ViewDefinition {
        columnNames = List.copyOf(columnNames);
        referencedRelationIds = List.copyOf(referencedRelationIds);
    }

    public ViewDefinition withReferencedRelationIds(List<Integer> relationIds) {
        return new ViewDefinition(id, schemaName, name, columnNames, queryText, relationIds);
    }
}
