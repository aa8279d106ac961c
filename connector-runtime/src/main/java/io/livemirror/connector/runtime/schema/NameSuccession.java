package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.ReleasedName;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.schema.ColumnSchema;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Renames a mirrored table with one source's table. A name that is released and reused in one reading keeps its mirrored table.
 * If that takes two readings, a {@link ReleasedName} passes the operator's settings to the next table.
 */
final class NameSuccession {
    private final CatalogEditor editor;
    private final Catalog base;
    private final int sourceId;
    private final MirroredTable mirrored;
    private final PublishedTable table;
    private @Nullable ReleasedName released;
    private @Nullable ReleasedName inherited;
    private boolean reusesName;

    NameSuccession(CatalogEditor editor, int sourceId, MirroredTable mirrored, PublishedTable table) {
        this.editor = editor;
        this.sourceId = sourceId;
        this.mirrored = mirrored;
        this.table = table;
        base = mirrored.catalog;
    }

    /** Returns the record of the name of {@code table}, or null if there is none or if an unrelated table has left it. */
    static @Nullable ReleasedName findReleasedName(Catalog catalog, PublishedTable table) {
        ReleasedName name = catalog.bindings().releasedNames().get(table.formatName());
        int tableId = name == null ? 0 : TableReplacement.findCurrentId(catalog, name.tableId());
        if (name == null || tableId == 0) {
            return null;
        }
        Collection<String> oldNames =
                catalog.bindings().getOrigin(tableId).sourceColumnNames().values();
        List<String> names = table.columns().stream().map(PublishedColumn::name).toList();
        boolean isSimilar = names.containsAll(oldNames)
                || names.stream()
                        .anyMatch(column ->
                                oldNames.contains(column) && !table.keyNames().contains(column));
        return isSimilar || !name.mayBeTemporary() ? name : null;
    }

    /** Call it before the columns are matched. It changes only {@code mirrored}. */
    void followName() {
        String name = table.formatName();
        String oldName = mirrored.oldBinding.name();
        String mirroredName = BindingRegistry.formatName(mirrored.definition.schema());
        boolean isRenamed = mirrored.oldBinding.published() && !oldName.equals(name);
        boolean isAliased = !mirrored.origin.formerNames.contains(mirroredName)
                && mirrored.origin.bindings.values().stream()
                        .noneMatch(binding -> binding.name().equals(mirroredName));
        boolean hasOutdatedName = mirrored.origin.droppedSourceNames.contains(mirroredName)
                && (mirrored.origin.formerNames.contains(mirroredName) || mirrored.origin.formerNames.contains(name));
        if (isActive(base.sources().get(sourceId))) {
            mirrored.origin.droppedSourceNames.clear();
        }
        boolean isMoved = mirrored.isAlterable()
                && !mirroredName.equals(name)
                && (oldName.equals(mirroredName) || hasOutdatedName)
                && base.findTable(table.schemaName(), table.name()) == null
                && !base.hasLocalRelation(table.schemaName(), table.name());
        if (isRenamed) {
            mirrored.origin.formerNames.add(oldName);
        }
        if (isMoved || (isRenamed && isAliased && mirrored.isAlterable())) {
            released = describeSettings(isAliased);
        }
        if (isMoved) {
            mirrored.editor.moveTable(table.schemaName(), table.name());
            mirrored.origin.formerNames.remove(name);
            mirrored.origin.awaitedSourceIds.addAll(listConflictingSourceIds(name));
        }
        reusesName = (isMoved || name.equals(mirroredName))
                && base.bindings().releasedNames().containsKey(name);
        if (reusesName) {
            inherited = findReleasedName(base, table);
        }
        if (inherited != null && !isReverted(inherited)) {
            inheritExclusions(inherited);
        }
    }

    /** Call it once the mirrored table {@code tableId} has its new definition. */
    void updateReferences(int tableId) {
        if (released == null && !reusesName) {
            return;
        }
        Catalog current = editor.getCatalog();
        Map<String, ReleasedName> names = new HashMap<>(current.bindings().releasedNames());
        names.values().removeIf(name -> TableReplacement.findCurrentId(current, name.tableId()) == 0);
        if (released != null && !released.isAliased() && !current.schemaNames().contains(table.schemaName())) {
            editor.addSuccessorSchema(
                    table.schemaName(), mirrored.definition.schema().schemaName());
        }
        if (released != null && (inherited == null || !isReverted(inherited))) {
            names.put(
                    released.isAliased()
                            ? mirrored.oldBinding.name()
                            : BindingRegistry.formatName(mirrored.definition.schema()),
                    released);
        }
        if (reusesName && isActive(base.sources().get(sourceId))) {
            names.remove(table.formatName());
            if (inherited != null && !isReverted(inherited)) {
                inheritReferences(inherited, current, tableId);
            }
        }
        editor.setBindings(editor.getBindings().withReleasedNames(names));
    }

    private void inheritReferences(ReleasedName name, Catalog current, int tableId) {
        int oldId = TableReplacement.findCurrentId(current, name.tableId());
        String sourceName = name.referenceSourceName();
        if (sourceName != null && !isActive(base.findSource(sourceName))) {
            sourceName = Objects.requireNonNull(current.tables().get(oldId)).referenceSourceName();
        }
        // A table keeps its own reference source, unless it can have inherited that under a temporary name.
        if (sourceName != null || (released != null && released.mayBeTemporary())) {
            editor.putTable(
                    Objects.requireNonNull(current.tables().get(tableId)).withReferenceSource(sourceName));
        }
        // The old table keeps its policies, and the new one gets copies.
        Set<Integer> movedViewIds = new HashSet<>(name.viewIds());
        current.getAccess().getRowSecurity(oldId).policies().forEach(policy -> movedViewIds.remove(policy.viewId()));
        movedViewIds.addAll(editor.copyRowSecurity(oldId, tableId));
        Set<Integer> viewIds = new ViewRetargeter(editor, oldId, tableId, mirrored).retargetViews(movedViewIds);
        if (released != null) {
            GrantRevoker.restrictViews(editor, tableId, viewIds);
        }
    }

    private ReleasedName describeSettings(boolean isAliased) {
        int tableId = mirrored.definition.schema().id();
        return new ReleasedName(
                tableId,
                isAliased,
                mirrored.origin.formerNames.size() > 1,
                mirrored.origin.excludedColumnNames,
                mirrored.definition.referenceSourceName(),
                base.views().values().stream()
                        .filter(view -> view.referencedRelationIds().contains(tableId))
                        .map(ViewDefinition::id)
                        .collect(Collectors.toSet()));
    }

    /** Returns the sources whose table {@code name} fills another mirrored table. */
    private Set<Integer> listConflictingSourceIds(String name) {
        Map<Integer, Integer> tableIds =
                base.bindings().findTableIds(name, base.sources().keySet());
        tableIds.values().removeIf(id -> id == mirrored.definition.schema().id());
        return tableIds.keySet();
    }

    /** A column that the name's previous table lacks can be a copy of an excluded one. */
    private void inheritExclusions(ReleasedName name) {
        Set<String> excludedNames = name.excludedColumnNames();
        if (excludedNames.isEmpty()) {
            return;
        }
        mirrored.origin.excludedColumnNames.addAll(excludedNames);
        excludedNames.forEach(this::dropColumn);
        Collection<String> previousNames = base.bindings()
                .getOrigin(TableReplacement.findCurrentId(base, name.tableId()))
                .sourceColumnNames()
                .values();
        table.columns().stream()
                .map(PublishedColumn::name)
                .filter(columnName -> !previousNames.contains(columnName))
                .forEach(this::dropColumn);
    }

    private void dropColumn(String name) {
        ColumnSchema column = mirrored.findColumn(mirrored.findVisibleColumnId(name));
        if (column != null && !mirrored.definition.schema().keyColumnIds().contains(column.id())) {
            mirrored.editor.dropColumn(column.name());
        }
    }

    private boolean isReverted(ReleasedName name) {
        return TableReplacement.findCurrentId(base, name.tableId())
                == mirrored.definition.schema().id();
    }

    private static boolean isActive(@Nullable SourceDefinition source) {
        return source != null && !source.staged();
    }
}
