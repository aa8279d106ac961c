package io.livemirror.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as written in a cast or a column definition.
 *
 * @param name PostgreSQL's internal name, such as {@code int4} for {@code integer}
 * @param modifiers the length, or the precision and scale
 */
public record TypeName(
        @Nullable String schemaName, String name, List<Integer> modifiers, boolean isArray, int position) {}
