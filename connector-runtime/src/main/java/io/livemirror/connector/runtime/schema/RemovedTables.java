package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.PublicationHistory;
import io.livemirror.catalog.RemovedTable;
import io.livemirror.catalog.RemovedTable.Restrictions;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Result;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A mapping lasts only while its table is published or has mirrored rows. This keeps the restrictions of each relation that leaves the
 * publication for as long as the database has it, and applies them wherever it returns (journal/bugs/access37-unpublished-rows-return.md).
 */
final class RemovedTables {
    private final Input input;
    private final Catalog base;

    /** Null before the first reading of a database, and for a connector without OIDs. */
    private final @Nullable PublicationHistory history;

    /** Lacks the relations that a mirrored table's mapping still describes. */
    private final Map<Integer, RemovedTable> tablesByOid = new HashMap<>();

    RemovedTables(Input input, Catalog base) {
        this.input = input;
        this.base = base;
        PublicationHistory stored = base.bindings().publicationHistories().get(input.sourceId());
        boolean isOtherDatabase = !input.mappings().isEmpty()
                && input.mappings().values().stream().allMatch(TableMapping::hasDiscardedOid);
        history = stored == null || isOtherDatabase ? null : stored.withCurrentRestrictions(base);
        listTables().forEach(table -> table.oids().forEach(oid -> tablesByOid.put(oid, table)));
        if (!tablesByOid.isEmpty()) {
            input.mappings().values().stream()
                    .filter(mapping -> TableReplacement.findCurrentId(base, mapping.tableId()) != 0)
                    .forEach(mapping -> tablesByOid.keySet().removeAll(listOids(mapping.source())));
        }
    }

    /** Returns the name under which {@code table} or its parent was left out of the mirror before it left the publication, or null. */
    @Nullable
    String findOmittedName(PublishedTable table) {
        RemovedTable removed = tablesByOid.get(table.oid());
        return removed == null || removed.tableId() != 0 ? null : removed.name();
    }

    /** Returns the names to exclude for the rows that return in {@code table}. A column that was not mirrored can be a copy of an excluded one. */
    Set<String> listExcludedNames(PublishedTable table) {
        // A parent that returns to its mirrored table fails again instead.
        Set<String> names =
                listFailedNames(table, removed -> removed.tableOid() != table.oid() || removed.tableId() == 0);
        for (RemovedTable removed : findTables(table)) {
            Restrictions restrictions = removed.restrictions();
            if (restrictions == null || restrictions.excludedColumnNames().isEmpty()) {
                continue;
            }
            names.addAll(restrictions.excludedColumnNames());
            for (PublishedColumn column : table.columns()) {
                String formerName = findFormerName(removed, table, column);
                if (formerName == null || !restrictions.mirroredColumnNames().contains(formerName)) {
                    names.add(column.name());
                }
            }
        }
        return names;
    }

    /** Returns the excluded columns of the members that return in {@code parent}, unless they left its mirrored table {@code parentId} without having failed it. */
    Set<String> listMemberExclusions(PublishedTable parent, int parentId) {
        Set<String> names = parent.isParent() ? listFailedNames(parent, _ -> true) : new HashSet<>();
        for (RemovedTable removed : findTables(parent)) {
            Restrictions restrictions = removed.restrictions();
            if (restrictions != null
                    && !removed.oids().contains(parent.oid())
                    && TableReplacement.findCurrentId(base, removed.tableId()) != parentId) {
                names.addAll(MemberExclusions.addUnmirroredNames(
                        parent, restrictions.excludedColumnNames(), restrictions.mirroredColumnNames()));
            }
        }
        return names;
    }

    /** Returns the columns for which a parent had failed when rows of {@code table} left it or the publication. No mapping has those. */
    private Set<String> listFailedNames(PublishedTable table, Predicate<RemovedTable> filter) {
        Set<String> names = new HashSet<>();
        for (RemovedTable removed : listTables()) {
            Restrictions restrictions = removed.restrictions();
            if (restrictions != null
                    && !removed.failedColumnNames().isEmpty()
                    && filter.test(removed)
                    && !Collections.disjoint(removed.oids(), listOids(table))) {
                names.addAll(MemberExclusions.addUnmirroredNames(
                        table, removed.failedColumnNames(), restrictions.mirroredColumnNames()));
            }
        }
        return names;
    }

    /** Returns null for a new column that reuses a name. A parent and its members share names, but no column numbers. */
    private static @Nullable String findFormerName(RemovedTable removed, PublishedTable table, PublishedColumn column) {
        if (removed.tableOid() != table.oid()) {
            return column.name();
        }
        return removed.columnNames()
                .getOrDefault(
                        column.number(), removed.columnNames().containsValue(column.name()) ? null : column.name());
    }

    /** Returns whether {@code table} itself returns, and not only a member. */
    boolean isReturning(PublishedTable table) {
        return tablesByOid.containsKey(table.oid());
    }

    /** Ends the grants that would open returning rows. {@code mapping} is a result of the edit that {@code editor} has. */
    void restrictGrants(CatalogEditor editor, TableMapping mapping, boolean hasPeers) {
        int tableId = mapping.tableId();
        boolean isNew = !base.tables().containsKey(tableId)
                && editor.getBindings().getOrigin(tableId).formerTableIds().isEmpty();
        for (RemovedTable removed : findTables(mapping.source())) {
            Restrictions restrictions = removed.restrictions();
            if (restrictions == null
                    || TableReplacement.findCurrentId(editor.getCatalog(), removed.tableId()) == tableId) {
                continue;
            }
            int oid = mapping.source().oid();
            if (!isNew && !removed.oids().contains(oid)) {
                GrantRevoker.restrictParent(editor, input.sourceId(), restrictions, tableId);
            } else if (isNew || removed.tableOid() == oid || !hasPeers) {
                // Otherwise the partition joins those that other shards have detached, as it does if it stays
                // published.
                GrantRevoker.restrictTable(editor, input.sourceId(), restrictions, tableId);
            }
        }
    }

    /** Stores the relations that {@code results} neither mirror nor leave out on purpose. */
    void updateHistory(CatalogEditor editor, Collection<Result> results) {
        Set<Integer> existingOids = input.publication().findDatabaseOids();
        if (existingOids == null) {
            return;
        }
        Set<Integer> absentOids = new HashSet<>(existingOids);
        Map<Integer, Integer> oidsByTableId = new HashMap<>();
        for (Result result : results) {
            TableMapping mapping = result.mapping();
            if (mapping.tableId() == 0 ? mapping.problem() == null : !PublicationReconciler.isUnpublished(mapping)) {
                absentOids.removeAll(listOids(mapping.source()));
                oidsByTableId.put(mapping.tableId(), mapping.source().oid());
            }
        }
        List<RemovedTable> candidates = new ArrayList<>(listTables());
        input.mappings().values().stream()
                .filter(mapping -> !mapping.hasDiscardedOid() && (mapping.tableId() != 0 || mapping.problem() == null))
                .filter(mapping -> listOids(mapping.source()).stream().anyMatch(absentOids::contains))
                .forEach(mapping -> candidates.add(describeTable(mapping)));
        // The partitions that a table has lost share an entry.
        Map<RemovedTable, Set<Integer>> oidsByTable = new LinkedHashMap<>();
        for (RemovedTable table : candidates) {
            boolean isReplaced = oidsByTableId.getOrDefault(table.tableId(), table.tableOid()) != table.tableOid();
            RemovedTable key = (isReplaced ? table.withoutTableId() : table).withOids(Set.of());
            for (int oid : table.oids()) {
                if (absentOids.remove(oid)) {
                    oidsByTable.computeIfAbsent(key, _ -> new HashSet<>()).add(oid);
                }
            }
        }
        List<RemovedTable> tables = new ArrayList<>();
        oidsByTable.forEach((table, oids) -> tables.add(table.withOids(oids)));
        int maxInitialOid = history != null
                ? history.maxInitialOid()
                : existingOids.stream().max(Integer::compareUnsigned).orElse(0);
        editor.setBindings(editor.getBindings()
                .withPublicationHistory(input.sourceId(), new PublicationHistory(maxInitialOid, tables)));
    }

    private RemovedTable describeTable(TableMapping mapping) {
        PublishedTable table = mapping.source();
        return new RemovedTable(
                        // An inheritance child is published, and left out, by itself.
                        mapping.tableId() != 0 || table.isPartitioned() ? listOids(table) : Set.of(table.oid()),
                        table.oid(),
                        table.formatName(),
                        table.columns().stream()
                                .collect(Collectors.toMap(PublishedColumn::number, PublishedColumn::name)),
                        mapping.tableId(),
                        mapping.tableId() == 0 ? null : Restrictions.UNKNOWN,
                        MemberExclusions.listFailedNames(
                                base.bindings().getOrigin(TableReplacement.findCurrentId(base, mapping.tableId())),
                                input.sourceId()))
                .withCurrentRestrictions(base);
    }

    private List<RemovedTable> listTables() {
        return history == null ? List.of() : history.removedTables();
    }

    private List<RemovedTable> findTables(PublishedTable table) {
        return tablesByOid.isEmpty()
                ? List.of()
                : listOids(table).stream()
                        .filter(tablesByOid::containsKey)
                        .map(tablesByOid::get)
                        .distinct()
                        .toList();
    }

    private static Set<Integer> listOids(PublishedTable table) {
        return Arrays.stream(table.listRelationOids())
                .mapToObj(oid -> (int) oid)
                .collect(Collectors.toSet());
    }
}
