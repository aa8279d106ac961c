package io.livemirror.connector.postgres.session;

import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.RowShape;
import io.livemirror.connector.runtime.table.TableHierarchy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the definition that a table had between two readings, after it got its new columns and before it lost any. A backfill is
 * saved under it, so the catalog keeps the dropped columns until the log has their moved values.
 */
final class IntermediateDefinition {
    private IntermediateDefinition() {}

    /**
     * Returns null unless {@code shape} has each column of {@code known} and each column that was added until {@code later}. Its
     * positions then identify the columns, whatever their later names are.
     */
    static @Nullable PublishedTable deriveTable(PublishedTable known, PublishedTable later, RowShape shape) {
        List<PublishedColumn> added = later.columns().stream()
                .filter(column -> column.number() > known.maxColumnNumber())
                .toList();
        if (added.isEmpty()
                || added.size() != later.maxColumnNumber() - known.maxColumnNumber()
                || shape.columns().size() != known.columns().size() + added.size()
                || added.stream().anyMatch(column -> !column.enumLabels().isEmpty())
                || !differsOnlyInColumns(known, later)) {
            return null;
        }
        List<PublishedColumn> columns = new ArrayList<>(known.columns());
        for (PublishedColumn column : added) {
            columns.add(new PublishedColumn(
                    column.number(),
                    shape.columns().get(columns.size()).name(),
                    column.typeOid(),
                    column.typeModifier(),
                    column.type(),
                    column.missingValue(),
                    column.rowVersion(),
                    column.enumLabels(),
                    column.isComputed()));
        }
        if (!PublishedColumn.createShape(columns).equals(shape)) {
            return null;
        }
        Map<String, String> versions = new HashMap<>(later.versions());
        versions.putAll(known.versions());
        TableHierarchy hierarchy = known.hierarchy();
        return new PublishedTable(
                known.oid(),
                known.schemaName(),
                known.name(),
                known.isPartitioned(),
                columns,
                known.keyNames(),
                known.keyProblem(),
                known.rowFilterOid(),
                known.membership(),
                known.fileNodes(),
                versions,
                known.hasUnexplainedFile(),
                List.of(),
                new TableHierarchy(
                        hierarchy.members(),
                        hierarchy.streamsMembers(),
                        hierarchy.hasMemberKeys(),
                        hierarchy.shapes().isEmpty() ? List.of() : List.of(shape),
                        hierarchy.explainedFileOids(),
                        hierarchy.localColumnNames()),
                later.maxColumnNumber());
    }

    /** Returns whether the stream has all columns of both definitions in one order, and the same files have their rows. */
    private static boolean differsOnlyInColumns(PublishedTable known, PublishedTable later) {
        return Stream.of(known, later).allMatch(IntermediateDefinition::streamsAllColumns)
                && known.membership().equals(later.membership())
                && known.rowFilterOid() == later.rowFilterOid()
                && known.fileNodes().equals(later.fileNodes())
                && known.hierarchy().members().equals(later.hierarchy().members())
                && PublishedTable.listEnumLabels(List.of(known)).equals(PublishedTable.listEnumLabels(List.of(later)));
    }

    private static boolean streamsAllColumns(PublishedTable table) {
        return table.maxColumnNumber() > 0
                && table.isParent() == table.isPartitioned()
                && table.unpublishedNames().isEmpty()
                && table.columns().stream().noneMatch(PublishedColumn::isComputed)
                && table.hierarchy().shapes().stream().allMatch(table.getStreamedShape()::equals);
    }
}
