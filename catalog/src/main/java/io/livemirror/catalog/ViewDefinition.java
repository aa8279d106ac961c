package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.schema.ViewBinding;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named query.
 *
 * @param referencedRelationIds the tables and views that the query reads
 * @param binding is null below feature level 2. The names in the text are then resolved at each use.
 * @param allowsPartialSources whether readers may leave out sources without rights on its tables. Needs feature level 5.
 */
public record ViewDefinition(
        int id,
        String schemaName,
        String name,
        List<String> columnNames,
        String queryText,
        List<Integer> referencedRelationIds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ViewBinding binding,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allowsPartialSources) {
    public ViewDefinition {
        columnNames = List.copyOf(columnNames);
        referencedRelationIds = List.copyOf(referencedRelationIds);
    }

    public ViewDefinition(
            int id,
            String schemaName,
            String name,
            List<String> columnNames,
            String queryText,
            List<Integer> referencedRelationIds) {
        this(id, schemaName, name, columnNames, queryText, referencedRelationIds, null);
    }

    public ViewDefinition(
            int id,
            String schemaName,
            String name,
            List<String> columnNames,
            String queryText,
            List<Integer> referencedRelationIds,
            @Nullable ViewBinding binding) {
        this(id, schemaName, name, columnNames, queryText, referencedRelationIds, binding, false);
    }

    /** The hidden view of a policy is named after that, with its id as a suffix. */
    public String formatDescription() {
        return schemaName.equals(RowSecurity.SCHEMA_NAME)
                ? "policy " + name.substring(0, name.lastIndexOf('_'))
                : "view " + name;
    }

    /** Returns whether no CREATE OR REPLACE VIEW lies between the two. One with the same text renews the creation time. */
    public boolean hasSameQuery(ViewDefinition other) {
        return queryText.equals(other.queryText) && getCreatedMicros() == other.getCreatedMicros();
    }

    private long getCreatedMicros() {
        return binding == null ? 0 : binding.createdMicros();
    }

    public ViewDefinition withBinding(@Nullable ViewBinding newBinding) {
        return new ViewDefinition(
                id, schemaName, name, columnNames, queryText, referencedRelationIds, newBinding, allowsPartialSources);
    }

    /** Each of {@code relationIds} takes the place of the one at its index. */
    public ViewDefinition withReferencedRelationIds(List<Integer> relationIds) {
        return new ViewDefinition(
                id, schemaName, name, columnNames, queryText, relationIds, binding, allowsPartialSources);
    }

    public ViewDefinition withName(String newName) {
        return new ViewDefinition(
                id, schemaName, newName, columnNames, queryText, referencedRelationIds, binding, allowsPartialSources);
    }

    public ViewDefinition withPartialSources(boolean isAllowed) {
        return new ViewDefinition(
                id, schemaName, name, columnNames, queryText, referencedRelationIds, binding, isAllowed);
    }
}
