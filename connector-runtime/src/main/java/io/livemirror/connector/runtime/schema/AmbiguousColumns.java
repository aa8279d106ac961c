package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.table.PublishedColumn;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source's columns that share only an earlier name with the other sources' columns that they are matched with. That
 * can be a temporary name which migrations reuse. Their values are stored, but queries on them fail until the names agree.
 */
final class AmbiguousColumns {
    private static final String PROBLEM =
            "shares only an earlier name with a column that another source has renamed; run that migration on this source too, or run ALTER SOURCE ... RELOAD TABLE if they are unrelated";

    private final MirroredTable mirrored;
    private final @Nullable TableMapping previous;

    /** The names before this edit. */
    private final TableOrigin stored;

    AmbiguousColumns(MirroredTable mirrored, @Nullable TableMapping previous) {
        this.mirrored = mirrored;
        this.previous = previous;
        stored = mirrored.catalog
                .bindings()
                .getOrigin(mirrored.definition.schema().id());
    }

    /** Returns the mirrored columns that were ambiguous before this edit, except those of the key, which all sources must share. */
    Set<Integer> listSeparableIds() {
        return mirrored.oldBinding.columns().stream()
                .filter(AmbiguousColumns::isAmbiguous)
                .map(TableBinding.Column::columnId)
                .filter(id -> !mirrored.definition.schema().keyColumnIds().contains(id))
                .collect(Collectors.toSet());
    }

    /** Returns why queries must not read the values of {@code column} in the mirrored column {@code columnId}, or null. */
    @Nullable
    String findProblem(PublishedColumn column, int columnId) {
        if (columnId == 0 || !isMatchUncertain(column, columnId)) {
            return null;
        }
        List<TableBinding.Column> peerColumns = MirroredTable.listBoundColumns(mirrored.listPeerBindings(), columnId);
        boolean isConfirmed =
                peerColumns.stream().anyMatch(peer -> peer.name().equals(column.name()) && !isAmbiguous(peer));
        boolean hasOtherName = peerColumns.stream()
                .anyMatch(peer -> !peer.name().equals(column.name()) && !isFormerName(peer.name(), columnId));
        return hasOtherName && (!isConfirmed || isDisplaced(column, columnId)) ? PROBLEM : null;
    }

    private boolean isMatchUncertain(PublishedColumn column, int columnId) {
        TableBinding.Column old = mirrored.oldBinding.findColumn(columnId);
        if (old == null) {
            return previous != null && isFormerName(column.name(), columnId);
        }
        String followedName = stored.sourceColumnNames().getOrDefault(columnId, old.name());
        boolean hasDiverged = !old.name().equals(column.name())
                && !old.name().equals(followedName)
                && !column.name().equals(followedName)
                && !isFormerName(column.name(), columnId);
        return hasDiverged || isAmbiguous(old) || isDisplaced(column, columnId);
    }

    /** Returns whether the column has followed its name from one of a peer's columns to another, and the peer has renamed both. */
    private boolean isDisplaced(PublishedColumn column, int columnId) {
        return isFormerName(column.name(), columnId)
                && mirrored.getMovedColumnIds().containsKey(column.number())
                && mirrored.listPeerBindings().stream()
                        .filter(peer -> peer.findColumn(columnId) != null && peer.findColumnId(column.name()) == 0)
                        .anyMatch(peer -> mirrored.oldBinding.releasedColumnIds().stream()
                                .anyMatch(id -> id != columnId && peer.findColumn(id) != null));
    }

    private boolean isFormerName(String name, int columnId) {
        return Objects.equals(stored.formerColumnIds().get(name), columnId)
                && !name.equals(stored.sourceColumnNames().get(columnId));
    }

    private static boolean isAmbiguous(TableBinding.Column column) {
        return PROBLEM.equals(column.problem());
    }
}
