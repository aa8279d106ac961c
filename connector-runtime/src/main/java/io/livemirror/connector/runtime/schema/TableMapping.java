package io.livemirror.connector.runtime.schema;

import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.RowShape;
import io.livemirror.core.schema.TableSchema;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one source's published table maps to a mirrored table.
 *
 * @param source the table as it was last read from the source's catalog
 * @param tableId 0 if there is no mirrored table
 * @param columnIds the mirrored column for each column number; one that the mirrored table lacks is not mirrored
 * @param layouts the shapes that the stream can still carry, oldest first; it can be behind the catalog
 * @param reloadCount the number of RELOAD TABLE statements that have been acted on, plus the source's generation
 * @param isLoaded whether the mirrored rows are complete
 * @param problem why the table cannot be loaded until a definition changes, or null
 * @param staleColumnIds the mirrored columns that this source does not fill, but in which its rows can have old values
 * @param purges the removals of partitions that the stream has not passed yet
 * @param wasMember whether it was detached from a mirrored table, so that it is expected to disappear
 * @param ambiguousXid the transaction that added a column which earlier changes may confuse with a dropped one, or 0
 */
public record TableMapping(
        PublishedTable source,
        int tableId,
        Map<Integer, Integer> columnIds,
        List<Layout> layouts,
        int reloadCount,
        boolean isLoaded,
        @Nullable String problem,
        Set<Integer> staleColumnIds,
        List<Purge> purges,
        List<RemovedRange> removedRanges,
        boolean wasMember,
        int ambiguousXid) {

    /** A shape, and the table's column number for each of its columns, or 0 for one that only a child has. */
    public record Layout(RowShape shape, List<Integer> columnNumbers) {
        /** Returns the layouts that the stream carries under the definition {@code table}. */
        public static List<Layout> listCurrent(PublishedTable table) {
            Map<String, Integer> numbers =
                    table.columns().stream().collect(Collectors.toMap(PublishedColumn::name, PublishedColumn::number));
            return Stream.concat(Stream.of(table.getStreamedShape()), table.hierarchy().shapes().stream())
                    .distinct()
                    .map(shape -> new Layout(
                            shape,
                            shape.columns().stream()
                                    .map(column -> numbers.getOrDefault(column.name(), 0))
                                    .toList()))
                    .toList();
        }

        public boolean hasDroppedColumn(PublishedTable table) {
            return !listDroppedNumbers(table).isEmpty();
        }

        /**
         * Returns whether {@code table} can have had this shape again after it dropped one of these columns: with a later
         * column under the last name, and the columns between them renamed to their predecessors.
         */
        public boolean mayDescribeLaterColumns(
                PublishedTable table, BiPredicate<PublishedColumn, Integer> hasKeptNameSinceDrop) {
            List<Integer> droppedNumbers = listDroppedNumbers(table);
            boolean canShift = columnNumbers.stream()
                    .anyMatch(number -> table.findColumn(number) != null
                            && droppedNumbers.stream().anyMatch(dropped -> dropped < number));
            return IntStream.rangeClosed(getMaxNumber() + 1, table.maxColumnNumber())
                    .mapToObj(table::findColumn)
                    .anyMatch(later -> later == null
                            ? canShift
                            : !later.isComputed()
                                    && (shape.listNames().contains(later.name())
                                            || !droppedNumbers.stream()
                                                    .allMatch(dropped -> hasKeptNameSinceDrop.test(later, dropped))));
        }

        private List<Integer> listDroppedNumbers(PublishedTable table) {
            return columnNumbers.stream()
                    .filter(number -> number != 0 && table.findColumn(number) == null)
                    .toList();
        }

        private int getMaxNumber() {
            return columnNumbers.stream().max(Integer::compare).orElse(0);
        }
    }

    public TableMapping {
        // Versions 1 and 2 of the stored state lack these.
        staleColumnIds = Objects.requireNonNullElse(staleColumnIds, Set.of());
        purges = Objects.requireNonNullElse(purges, List.of());
        removedRanges = Objects.requireNonNullElse(removedRanges, List.of());
    }

    /** Returns the mapping of a table that is not mirrored, because of {@code problem} or because it was dropped. */
    static TableMapping createUnmirrored(PublishedTable table, @Nullable String problem) {
        return new TableMapping(
                table, 0, Map.of(), List.of(), 0, false, problem, Set.of(), List.of(), List.of(), false, 0);
    }

    /** A renamed table's former name can keep an unpublished mapping with its OID, to which the published one is preferred. */
    public static Map<Integer, TableMapping> mapByOid(Collection<TableMapping> mappings) {
        Map<Integer, TableMapping> mappingsByOid = new HashMap<>();
        mappings.forEach(mapping -> mappingsByOid.put(mapping.source.oid(), mapping));
        mappingsByOid.putAll(mapPublishedByOid(mappings));
        return mappingsByOid;
    }

    /** Omits the unpublished {@code mappings}. That of a renamed table's former name has the table's OID, and an outdated definition. */
    public static Map<Integer, TableMapping> mapPublishedByOid(Collection<TableMapping> mappings) {
        Map<Integer, TableMapping> mappingsByOid = new HashMap<>();
        mappings.stream()
                .filter(mapping -> !PublicationReconciler.isUnpublished(mapping))
                .forEach(mapping -> mappingsByOid.put(mapping.source.oid(), mapping));
        return mappingsByOid;
    }

    public TableMapping withLoaded(boolean loaded) {
        // A load reads rows in the current shape, and later changes have that shape too.
        return new TableMapping(
                source,
                tableId,
                columnIds,
                loaded ? layouts : Layout.listCurrent(source),
                reloadCount,
                loaded,
                problem,
                staleColumnIds,
                loaded ? purges : List.of(),
                loaded ? removedRanges : List.of(),
                wasMember,
                ambiguousXid);
    }

    /** Returns the unloaded mapping for a subscription that is {@code generationCount} generations later, which is no RELOAD TABLE. */
    public TableMapping withNewGeneration(int generationCount) {
        return new TableMapping(
                source,
                tableId,
                columnIds,
                Layout.listCurrent(source),
                reloadCount + generationCount,
                false,
                problem,
                Set.of(),
                List.of(),
                List.of(),
                wasMember,
                0);
    }

    /** Returns whether the table was read in another database, and so has got an OID below those of users' objects. */
    boolean hasDiscardedOid() {
        return Integer.toUnsignedLong(source.oid()) < PublishedTable.FIRST_USER_OID;
    }

    public TableMapping withOid(int oid) {
        return withSource(source.withOid(oid), columnIds);
    }

    public TableMapping withColumnNumbers(IntUnaryOperator numbers) {
        return withSource(
                source.withNumbers(source.oid(), numbers),
                columnIds.entrySet().stream()
                        .collect(Collectors.toMap(entry -> numbers.applyAsInt(entry.getKey()), Map.Entry::getValue)));
    }

    public TableMapping withSource(PublishedTable newSource, Map<Integer, Integer> newColumnIds) {
        return new TableMapping(
                newSource,
                tableId,
                newColumnIds,
                layouts,
                reloadCount,
                isLoaded,
                problem,
                staleColumnIds,
                purges,
                removedRanges,
                wasMember,
                ambiguousXid);
    }

    TableMapping withProblem(int mirroredId, String message) {
        return new TableMapping(
                source,
                mirroredId,
                columnIds,
                Layout.listCurrent(source),
                reloadCount,
                false,
                message,
                staleColumnIds,
                List.of(),
                List.of(),
                wasMember,
                ambiguousXid);
    }

    public TableMapping withPurges(List<Purge> pending, List<RemovedRange> ranges) {
        return new TableMapping(
                source,
                tableId,
                columnIds,
                layouts,
                reloadCount,
                isLoaded,
                problem,
                staleColumnIds,
                pending,
                ranges,
                wasMember,
                ambiguousXid);
    }

    /** Returns whether {@code shape} is current, or has a column that was added after the oldest layout. */
    public boolean hasNewerShape(RowShape shape) {
        Layout layout = findLayout(shape);
        return layout != null
                && (Layout.listCurrent(source).contains(layout)
                        || layout.getMaxNumber() > layouts.getFirst().getMaxNumber());
    }

    /** Returns whether the column {@code number} was gone before each change that the stream can still carry. */
    public boolean isDroppedBeforeLayouts(int number) {
        return isLoaded
                && layouts.stream()
                        .allMatch(layout -> number < layout.getMaxNumber() && !layout.columnNumbers.contains(number));
    }

    /** Returns null if no known definition of the table has {@code shape}. */
    public @Nullable Layout findLayout(RowShape shape) {
        return layouts.stream()
                .filter(layout -> layout.shape.equals(shape))
                .findFirst()
                .orElse(null);
    }

    /** Returns the mirrored column that the source's column {@code number} fills, or 0. */
    public int findFilledColumnId(int number) {
        int columnId = columnIds.getOrDefault(number, 0);
        return staleColumnIds.contains(columnId) ? 0 : columnId;
    }

    /** Returns the source's columns that fill a column of {@code schema}. The others are never read from the source. */
    public List<PublishedColumn> listFilledColumns(TableSchema schema) {
        return Stream.concat(source.columns().stream(), Stream.of(PublishedColumn.TABLE_OID))
                .filter(column -> schema.findColumnIndex(findFilledColumnId(column.number())) >= 0)
                .toList();
    }
}
