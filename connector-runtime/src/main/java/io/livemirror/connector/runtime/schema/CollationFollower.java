package io.livemirror.connector.runtime.schema;

import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the collation of a mirrored column. It follows the sources' unless ALTER COLUMN ... COLLATE has given it another, or an
 * earlier release has mirrored it in code point order.
 */
final class CollationFollower {
    private CollationFollower() {}

    /**
     * @param previousTypes the column's types on the active sources before one source's reading, and {@code types} after it
     * @param isAltered whether DDL can have changed the column on that source. Otherwise only an upgrade has changed its type.
     */
    static @Nullable Collation chooseCollation(
            DataType mirrored, List<DataType> previousTypes, List<DataType> types, boolean isAltered) {
        Collation current = mirrored.findCollation();
        Collation next = mergeCollations(types);
        if (types.isEmpty()) {
            return current;
        } else if (!mirrored.getScalarKind().isString() || (current != null && current.isSourceDefault())) {
            return next;
        }
        Collation previous = mergeCollations(previousTypes);
        boolean isFollowing = current == null || current.equals(previous);
        return isFollowing && isAltered && !Objects.equals(previous, next) ? next : current;
    }

    /** Returns the collation that all {@code types} have, or else one that has their common order, if any. */
    private static @Nullable Collation mergeCollations(List<DataType> types) {
        if (types.stream()
                        .map(type -> Optional.ofNullable(type.findCollation()))
                        .distinct()
                        .count()
                == 1) {
            return types.getFirst().findCollation();
        }
        return types.stream()
                        .map(DataType::findCollation)
                        .allMatch(collation -> collation == null || collation.sortsByCodePoint())
                ? null
                : Collation.INDETERMINATE;
    }
}
