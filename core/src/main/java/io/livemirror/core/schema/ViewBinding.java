package io.livemirror.core.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.type.DataType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the names and constants in a view's text meant when it was created.
 *
 * @param timeZoneId of the creating session, or null if a release before 0.4.0 created the view
 * @param createdMicros the value of the constant {@code 'now'}
 */
public record ViewBinding(@Nullable String timeZoneId, long createdMicros, List<Reference> references) {
    public ViewBinding {
        references = List.copyOf(references);
    }

    /**
     * A relation's name as the text has it, and the columns that the text uses of it.
     *
     * @param relationIndex among the view's referenced relations, or -1 for one in {@code builtInSchemaName}
     * @param columnCount of the relation, used or not
     * @param nextColumnId the lowest id of a column that the table has gained since
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Reference(
            @Nullable String schemaName,
            String name,
            int relationIndex,
            @Nullable String builtInSchemaName,
            int columnCount,
            int nextColumnId,
            List<Column> columns) {
        public Reference {
            columns = List.copyOf(columns);
        }

        public Reference withColumns(List<Column> newColumns) {
            return new Reference(
                    schemaName, name, relationIndex, builtInSchemaName, columnCount, nextColumnId, newColumns);
        }
    }

    /**
     * A used column.
     *
     * @param id is 0 in a view, whose columns keep their names
     * @param type is null if it was not known yet
     */
    public record Column(
            int index, int id, String name, @Nullable DataType type) {}

    public @Nullable Reference findReference(@Nullable String schemaName, String name) {
        return references.stream()
                .filter(reference -> reference.name.equals(name) && Objects.equals(reference.schemaName, schemaName))
                .findFirst()
                .orElse(null);
    }

    public ViewBinding withReferences(List<Reference> newReferences) {
        return new ViewBinding(timeZoneId, createdMicros, newReferences);
    }
}
