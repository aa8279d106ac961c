package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.RowSecurity;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.schema.ViewBinding;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Without the log since its last definitions, a database without OIDs is matched by name. This fails each table in which renames and
 * drops can have put other data under a grant or a view, until RELOAD TABLE confirms the match (journal/bugs/access39-lost-log-hides-renames.md).
 */
public final class LostRenames {
    private static final String REMEDY =
            " in a part of the log that is purged or has diverged; check the grants and views of the table, and run ALTER SOURCE ... RELOAD TABLE to match it by name";

    private final Input input;
    private final Catalog catalog;
    private final int tableId;
    private final PublishedTable table;

    /** {@code table} fills {@code tableId}. */
    LostRenames(Input input, Catalog catalog, int tableId, PublishedTable table) {
        this.input = input;
        this.catalog = catalog;
        this.tableId = tableId;
        this.table = table;
    }

    /** {@code previous} is null unless it has the OID of the table. */
    @Nullable
    String findProblem(@Nullable TableMapping previous) {
        if (previous != null) {
            return findUnconfirmedProblem(previous);
        }
        if (!input.publication().identifiesTablesByLog()
                || !input.mappings().values().stream().allMatch(TableMapping::hasDiscardedOid)) {
            return null;
        }
        TableMapping namesake = input.mappings().get(table.formatName());
        String problem = namesake == null ? null : findUnconfirmedProblem(namesake);
        if (problem == null) {
            problem = findRenamedTable(namesake);
        }
        if (problem != null || namesake == null || !dependsOnColumnNames(catalog, tableId)) {
            return problem;
        }
        String rename = findRenamedColumn(namesake.source(), table);
        if (rename == null && input.publication().mayHaveReorderedColumns(table)) {
            rename = findExchangedColumn(namesake);
        }
        return rename == null ? null : "its " + rename + REMEDY;
    }

    /** Two columns of one type can have exchanged their names and positions, which leaves the definition as it was. */
    private @Nullable String findExchangedColumn(TableMapping former) {
        List<PublishedColumn> columns = listCommonColumns(former.source(), table);
        Set<Integer> guardedIds = listGuardedColumnIds();
        List<RoleRights> rights = catalog.roles().values().stream()
                .filter(role -> role.grants().stream()
                        .anyMatch(grant -> grant.objectId() == tableId
                                && !grant.columnIds().isEmpty()))
                .map(role -> new RoleRights(catalog, role))
                .toList();
        for (PublishedColumn column : columns) {
            int columnId = former.columnIds().getOrDefault(column.number(), 0);
            for (PublishedColumn other : columnId == 0 ? List.<PublishedColumn>of() : columns) {
                int otherId = former.columnIds().getOrDefault(other.number(), 0);
                if (!other.equals(column)
                        && other.type().equals(column.type())
                        && table.keyNames().contains(column.name())
                                == former.source().keyNames().contains(other.name())
                        && (otherId == 0
                                || guardedIds.contains(columnId)
                                || rights.stream()
                                        .anyMatch(role -> role.canSelectColumn(tableId, columnId)
                                                && !role.canSelectColumn(tableId, otherId)))) {
                    return "column \"%s\" can have been renamed from \"%s\"".formatted(column.name(), other.name());
                }
            }
        }
        return null;
    }

    /** Returns the columns that the table's views and policies use, if some role can read less of the table than of those. */
    private Set<Integer> listGuardedColumnIds() {
        Set<Integer> columnIds = new HashSet<>();
        for (ViewDefinition view : catalog.views().values()) {
            if (!view.referencedRelationIds().contains(tableId)
                    || !(view.schemaName().equals(RowSecurity.SCHEMA_NAME)
                            || GrantRevoker.createExposureTest(catalog, view.id())
                                    .test(tableId))) {
                continue;
            }
            ViewBinding binding = view.binding();
            if (binding == null) {
                return catalog.bindings().getOrigin(tableId).sourceColumnNames().keySet();
            }
            binding.references().stream()
                    .filter(reference -> reference.relationIndex() >= 0
                            && view.referencedRelationIds().get(reference.relationIndex()) == tableId)
                    .flatMap(reference -> reference.columns().stream())
                    .forEach(column ->
                            columnIds.add(column.getTarget(input.sourceId()).id()));
        }
        return columnIds;
    }

    private @Nullable String findUnconfirmedProblem(TableMapping mapping) {
        String problem = mapping.problem();
        return problem != null
                        && problem.endsWith(REMEDY)
                        && mapping.reloadCount() == input.reloadCounts().applyAsInt(tableId)
                ? problem
                : null;
    }

    /** A table with an unchanged definition can only be another with that definition. */
    private @Nullable String findRenamedTable(@Nullable TableMapping namesake) {
        boolean isUnchanged = namesake != null && hasSameColumns(namesake.source());
        IntPredicate isExposed = GrantRevoker.createExposureTest(catalog, tableId);
        Set<String> excludedNames = catalog.bindings().getOrigin(tableId).excludedColumnNames();
        for (Map.Entry<String, TableMapping> entry : input.mappings().entrySet()) {
            PublishedTable other = entry.getValue().source();
            int otherId =
                    TableReplacement.findCurrentId(catalog, entry.getValue().tableId());
            if (otherId != tableId
                    && !entry.getKey().equals(table.formatName())
                    && (isUnchanged
                            ? hasSameColumns(other)
                            : 2 * listCommonColumns(other, table).size()
                                    > other.columns().size())
                    && (isExposed.test(otherId)
                            || !excludedNames.containsAll(
                                    catalog.bindings().getOrigin(otherId).excludedColumnNames()))) {
                return "it can have been renamed from " + entry.getKey() + REMEDY;
            }
        }
        return null;
    }

    /**
     * Describes a column of {@code table} that can be another one of {@code former}, or returns null. A renamed column keeps its type and
     * position, and leaves its former name missing or out of order.
     */
    public static @Nullable String findRenamedColumn(PublishedTable former, PublishedTable table) {
        List<PublishedColumn> columns = listCommonColumns(table, former);
        List<PublishedColumn> keptColumns = listCommonColumns(former, table);
        for (int index = 0; index < columns.size(); index++) {
            PublishedColumn column = columns.get(index);
            for (PublishedColumn other : former.columns()) {
                if (!other.name().equals(column.name())
                        && other.type().equals(column.type())
                        && table.keyNames().contains(column.name())
                                == former.keyNames().contains(other.name())
                        && (other.equals(keptColumns.get(index)) || !keptColumns.contains(other))) {
                    return "column \"%s\" can have been renamed from \"%s\"".formatted(column.name(), other.name());
                }
            }
        }
        return null;
    }

    /** A policy is a view too. */
    public static boolean dependsOnColumnNames(Catalog catalog, int tableId) {
        return !catalog.bindings().getOrigin(tableId).excludedColumnNames().isEmpty()
                || catalog.views().values().stream()
                        .anyMatch(view -> view.referencedRelationIds().contains(tableId))
                || catalog.roles().values().stream()
                        .map(RoleDefinition::grants)
                        .flatMap(List::stream)
                        .anyMatch(grant -> grant.objectId() == tableId
                                && !grant.columnIds().isEmpty());
    }

    private boolean hasSameColumns(PublishedTable other) {
        List<PublishedColumn> columns = table.columns();
        return columns.size() == other.columns().size()
                && IntStream.range(0, columns.size())
                        .allMatch(index -> columns.get(index)
                                        .name()
                                        .equals(other.columns().get(index).name())
                                && columns.get(index)
                                        .type()
                                        .equals(other.columns().get(index).type()));
    }

    /** Returns the columns of {@code first} whose names {@code second} has. */
    private static List<PublishedColumn> listCommonColumns(PublishedTable first, PublishedTable second) {
        return first.columns().stream()
                .filter(column ->
                        second.columns().stream().anyMatch(other -> other.name().equals(column.name())))
                .toList();
    }
}
