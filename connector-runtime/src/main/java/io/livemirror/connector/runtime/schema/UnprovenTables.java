package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.Namespace;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.catalog.TableOrigin.Refusal;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Result;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rights follow only a proven identity: an OID, or DDL that the connector has read. A table is <i>unproven</i> if
 *
 * <ul>
 *   <li>it was matched by its name across a <i>gap</i>, a part of the database's history that the connector has not read; or
 *   <li>the mirror has never had its rows, and it takes the name or the mirrored table of another of the source's tables.
 * </ul>
 *
 * If that can open data to a role, the mirrored table gets a {@link Refusal}, which only a superuser removes. Names, columns and rows
 * are no evidence (journal/decisions/proven-identity.md).
 */
final class UnprovenTables {
    /** Ends the problem with which release 0.6.0 has failed an unproven MySQL table. */
    private static final String LEVEL_4_PROBLEM_SUFFIX =
            "check the grants and views of the table, and run ALTER SOURCE ... RELOAD TABLE to match it by name";

    private final Input input;
    private final Catalog base;
    private final RemovedTables removedTables;

    /** By the OID of each relation, also of a member, the mirrored table that has had its rows, or 0 if it was left out on purpose. */
    private final Map<Long, Integer> formerTableIds = new HashMap<>();

    private final Set<Integer> filledTableIds = new HashSet<>();
    private final Set<String> usedNames = new HashSet<>();
    private final Set<String> excludedColumnNames = new HashSet<>();
    private final Map<Integer, Boolean> readsFormerTablesByRoleId = new HashMap<>();

    /** The mirrored tables and the names of the source's tables that have vanished in a gap. */
    private final Set<Integer> vanishedTableIds = new HashSet<>();

    private final Set<String> vanishedNames = new HashSet<>();
    private final boolean hasLostAllOids;

    /** {@code base} precedes the edit that follows the reading of {@code input}. */
    UnprovenTables(Input input, Catalog base, RemovedTables removedTables) {
        this.input = input;
        this.base = base;
        this.removedTables = removedTables;
        // A Kafka source keeps the OIDs that a reload has given its tables.
        Set<Integer> presentOids =
                AffectedTables.mapTablesByOid(input.publication()).keySet();
        Predicate<TableMapping> hasLostOid = mapping -> mapping.hasDiscardedOid()
                && !presentOids.contains(mapping.source().oid());
        for (TableMapping mapping : input.mappings().values()) {
            int tableId = TableReplacement.findCurrentId(base, mapping.tableId());
            if (!hasLostOid.test(mapping) && (tableId != 0 || mapping.problem() == null)) {
                Arrays.stream(mapping.source().listRelationOids())
                        .forEach(oid ->
                                formerTableIds.merge(oid, tableId, (first, second) -> first == 0 ? second : first));
            }
            if (tableId != 0) {
                filledTableIds.add(tableId);
                excludedColumnNames.addAll(base.bindings().getOrigin(tableId).excludedColumnNames());
                usedNames.add(mapping.source().formatName());
                usedNames.addAll(base.bindings().getOrigin(tableId).formerNames());
                if (hasLostOid.test(mapping)
                        || input.vanishedOids().contains(mapping.source().oid())) {
                    vanishedTableIds.add(tableId);
                    vanishedNames.add(mapping.source().formatName());
                }
            }
        }
        hasLostAllOids = input.mappings().isEmpty()
                ? hasLostState()
                : input.mappings().values().stream().allMatch(hasLostOid);
    }

    /** Returns the problem that release 0.6.0 has saved in {@code previous}, until RELOAD TABLE, or null. */
    static @Nullable String findLevel4Problem(@Nullable TableMapping previous, int reloadCount) {
        String problem = previous == null || previous.reloadCount() != reloadCount ? null : previous.problem();
        return problem != null && problem.endsWith(LEVEL_4_PROBLEM_SUFFIX) ? problem : null;
    }

    /** Returns whether a source without mappings has had tables. A new one has bindings too, if it repeats its first reading. */
    private boolean hasLostState() {
        SourceOrigin source =
                Objects.requireNonNull(base.sources().get(input.sourceId())).origin();
        return source != null
                && base.bindings().origins().entrySet().stream()
                        .anyMatch(entry -> entry.getValue().findBinding(input.sourceId()) != null
                                && (source.generation() > 0
                                        || base.bindings()
                                                .getReplacingOids(entry.getKey())
                                                .containsKey(input.sourceId())));
    }

    /** {@code results} are those of the edit that {@code editor} has. */
    void refuseUnprovenTables(CatalogEditor editor, Collection<Result> results) {
        Catalog catalog = editor.getCatalog();
        for (Result result : results) {
            TableMapping mapping = result.mapping();
            if (mapping.tableId() == 0 || PublicationReconciler.isUnpublished(mapping)) {
                continue;
            }
            addRefusal(editor, mapping.tableId(), findRefusal(catalog, mapping.tableId(), mapping.source()));
            // A refusal follows the rows to another mirrored table.
            for (long oid : mapping.source().listRelationOids()) {
                int formerId = formerTableIds.getOrDefault(oid, 0);
                if (formerId != mapping.tableId()) {
                    addRefusal(
                            editor,
                            mapping.tableId(),
                            base.bindings().getOrigin(formerId).refusals().get(input.sourceId()));
                }
            }
        }
    }

    private @Nullable Refusal findRefusal(Catalog catalog, int tableId, PublishedTable table) {
        if (hasLostAllOids || input.publication().isMatchedAcrossGap(table)) {
            return findGapRefusal(catalog, tableId, table);
        }
        if (formerTableIds.containsKey(Integer.toUnsignedLong(table.oid())) || removedTables.isReturning(table)) {
            return null;
        }
        // A change of the key or of a type can have given the mirrored table another id in this edit.
        Set<Integer> ids = new HashSet<>(catalog.bindings().getOrigin(tableId).formerTableIds());
        ids.add(tableId);
        if (vanishedNames.contains(table.formatName()) || ids.stream().anyMatch(vanishedTableIds::contains)) {
            return findGapRefusal(catalog, tableId, table);
        }

        boolean isSuccessor = usedNames.contains(table.formatName())
                || ids.stream()
                        .anyMatch(id -> filledTableIds.contains(id)
                                || base.bindings().getReplacingOids(id).containsKey(input.sourceId()));
        return isSuccessor && hasRestrictedReader(catalog, tableId, _ -> true) ? Refusal.ROLES_AND_VIEWS : null;
    }

    /** Any of the source's tables and columns can have taken the names of {@code table}. */
    private @Nullable Refusal findGapRefusal(Catalog catalog, int tableId, PublishedTable table) {

        if (!catalog.bindings().getOrigin(tableId).excludedColumnNames().isEmpty()
                || table.columns().stream().anyMatch(column -> excludedColumnNames.contains(column.name()))) {
            return Refusal.ALL_QUERIES;
        }
        // As for a new source, views match the columns of another PostgreSQL database by name; see UnprovenColumns.
        boolean isOtherDatabase = hasLostAllOids && input.publication().findDatabaseOids() != null;
        return (!isOtherDatabase
                                && GrantRevoker.addDependentViews(catalog, Set.of(tableId))
                                                .size()
                                        > 1)
                        || hasRestrictedReader(catalog, tableId, role -> canReadFormerTables(role.id()))
                ? Refusal.ROLES_AND_VIEWS
                : null;
    }

    private boolean canReadFormerTables(int roleId) {
        return readsFormerTablesByRoleId.computeIfAbsent(roleId, _ -> {
            RoleRights rights =
                    new RoleRights(base, Objects.requireNonNull(base.roles().get(roleId)));
            return input.mappings().values().stream()
                    .allMatch(mapping ->
                            canReadAllData(base, rights, TableReplacement.findCurrentId(base, mapping.tableId())));
        });
    }

    /** Returns whether a reader of {@code tableId} or of its views cannot read all of it, a new table in its schema, or the other tables. */
    private static boolean hasRestrictedReader(
            Catalog catalog, int tableId, Predicate<RoleDefinition> readsOtherTables) {
        Set<Integer> exposingIds = GrantRevoker.addDependentViews(catalog, Set.of(tableId));
        catalog.getWorkspaces().tables().forEach((id, writable) -> {
            if (exposingIds.contains(writable.viewId())) {
                exposingIds.add(id);
            }
        });
        String schemaName =
                Objects.requireNonNull(catalog.findTableSchema(tableId)).schemaName();
        List<Integer> defaultReaderIds = catalog.roles().values().stream()
                .map(RoleDefinition::id)
                .filter(roleId -> catalog.getAccess().hasDefaultSelect(roleId, schemaName))
                .toList();
        return catalog.roles().values().stream()
                .filter(role -> !role.administrator()
                        && role.grants().stream().anyMatch(grant -> exposingIds.contains(grant.objectId())))
                .anyMatch(role -> {
                    RoleRights rights = new RoleRights(catalog, role);
                    return defaultReaderIds.stream().noneMatch(rights::isMemberOf)
                            || !canReadAllData(catalog, rights, tableId)
                            || !readsOtherTables.test(role);
                });
    }

    /** A {@code tableId} of 0 stands for a table that is left out. */
    private static boolean canReadAllData(Catalog catalog, RoleRights rights, int tableId) {
        return tableId != 0
                && rights.hasPrivilege(tableId, Grant.Privilege.SELECT)
                && rights.hasNamespacePrivilege(
                        Objects.requireNonNull(catalog.findTableSchema(tableId)).schemaName(),
                        Namespace.Privilege.USAGE)
                && !rights.isSubjectToPolicies(tableId)
                && catalog.bindings().getOrigin(tableId).excludedColumnNames().isEmpty();
    }

    /** A node of release 0.6.0 cannot enforce a refusal, so during an upgrade the grants end instead. */
    private void addRefusal(CatalogEditor editor, int tableId, @Nullable Refusal refusal) {
        if (refusal == null) {
            return;
        }
        if (!base.features().hasLevel5()) {
            GrantRevoker.restrictTable(editor, editor.getCatalog(), input.sourceId(), 0, tableId);
            return;
        }
        TableOrigin.Builder origin =
                new TableOrigin.Builder(editor.getBindings().getOrigin(tableId), base);
        origin.refusals.merge(
                input.sourceId(), refusal, (first, second) -> first.compareTo(second) > 0 ? first : second);
        editor.putOrigin(tableId, origin.build());
    }
}
