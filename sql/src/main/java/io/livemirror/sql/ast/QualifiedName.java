package io.livemirror.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * The name of a relation, function or type. Unquoted identifiers are already folded to lower case.
 *
 * @param position the 1-based character position in the SQL text, or 0
 */
public record QualifiedName(@Nullable String schemaName, String name, int position) {
    @Override
    public String toString() {
        return schemaName == null ? name : schemaName + "." + name;
    }
}
