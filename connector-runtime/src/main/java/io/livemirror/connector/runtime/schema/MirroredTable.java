package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.ColumnReplacement;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.definition.ddl.TableEditor;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A mirrored table and its sources' bindings, while one source reconciles it. */
final class MirroredTable {
    final TableDefinition definition;
    final TableEditor editor;
    final TableOrigin.Builder origin;
    /** The binding of the reconciling source before this edit. */
    final TableBinding oldBinding;
    /** The columns whose default is not the reconciling source's value, unless it fills them. */
    final Set<Integer> releasedColumnIds = new HashSet<>();

    /** The catalog before this edit. */
    final Catalog catalog;

    private final int sourceId;

    MirroredTable(Catalog catalog, int tableId, int sourceId) {
        this.catalog = catalog;
        this.sourceId = sourceId;
        definition = Objects.requireNonNull(catalog.tables().get(tableId));
        editor = TableEditor.alterTable(definition);
        origin = new TableOrigin.Builder(catalog.bindings().getOrigin(tableId), catalog);
        oldBinding = origin.bindings.getOrDefault(sourceId, TableBinding.NONE);
        releasedColumnIds.addAll(oldBinding.releasedColumnIds());
        oldBinding.columns().forEach(column -> releasedColumnIds.add(column.columnId()));
        if (origin.createdStaged && !isStaged(sourceId)) {
            definition.schema().columns().stream()
                    .filter(column -> oldBinding.findColumn(column.id()) == null)
                    .forEach(column -> origin.outdatedTypeColumnIds.add(column.id()));
        }
        origin.createdStaged &= isStaged(sourceId);
    }

    /** Returns whether the reconciling source may change what queries see. A staged one may not. */
    boolean isAlterable() {
        return isActive(sourceId);
    }

    /** Returns the bindings that decide the definition, the reconciling source's first. */
    List<TableBinding> listActiveBindings() {
        return origin.bindings.entrySet().stream()
                .filter(entry -> isActive(entry.getKey()))
                .sorted(Comparator.comparing(entry -> entry.getKey() != sourceId))
                .map(Map.Entry::getValue)
                .distinct()
                .toList();
    }

    /** Returns the bindings of the other sources. */
    List<TableBinding> listPeerBindings() {
        return origin.bindings.entrySet().stream()
                .filter(entry -> entry.getKey() != sourceId)
                .map(Map.Entry::getValue)
                .distinct()
                .toList();
    }

    /** Returns whether the sources have renamed the table to {@code name} and to another, so that these can be unrelated tables. */
    static boolean hasDivergentNames(TableOrigin.Builder origin, String name) {
        return !origin.formerNames.isEmpty()
                && !origin.formerNames.contains(name)
                && origin.bindings.values().stream()
                        .anyMatch(binding -> binding.published()
                                && !binding.name().equals(name)
                                && !origin.formerNames.contains(binding.name()));
    }

    /** Returns the columns of {@code bindings} that fill the column {@code columnId}. */
    static List<TableBinding.Column> listBoundColumns(List<TableBinding> bindings, int columnId) {
        return bindings.stream()
                .map(binding -> binding.findColumn(columnId))
                .filter(Objects::nonNull)
                .toList();
    }

    @Nullable
    ColumnSchema findColumn(int columnId) {
        return editor.getColumns().stream()
                .filter(column -> column.id() == columnId)
                .findFirst()
                .orElse(null);
    }

    /** Returns the column that queries see and that the sources call {@code name}, or 0. */
    int findVisibleColumnId(String name) {
        return editor.getColumns().stream()
                .filter(column ->
                        !HiddenColumns.isHidden(column) && getSourceName(column).equals(name))
                .mapToInt(ColumnSchema::id)
                .findFirst()
                .orElse(0);
    }

    /** Returns the column that last had {@code name} before a rename, or 0. */
    int findFormerColumnId(String name) {
        return origin.formerColumnIds.getOrDefault(name, 0);
    }

    /** Returns the column that tells the rows of the table's children apart, or 0. */
    int findMemberColumnId() {
        return editor.getColumns().stream()
                .filter(column -> column.name().equals(HiddenColumns.MEMBER_COLUMN_NAME))
                .mapToInt(ColumnSchema::id)
                .findFirst()
                .orElse(0);
    }

    /**
     * Takes {@code name} from the columns that finished sources have under it, and that the reconciling source dropped in
     * an earlier reading. Their values stay hidden. Returns those columns.
     */
    Set<Integer> retireDroppedColumns(String name) {
        Set<Integer> retiredIds = new HashSet<>();
        origin.bindings.replaceAll((id, binding) -> {
            int columnId = binding.findColumnId(name);
            if (!isAlterable()
                    || !Objects.requireNonNull(catalog.sources().get(id)).finished()
                    || !oldBinding.releasedColumnIds().contains(columnId)) {
                return binding;
            }
            retiredIds.add(columnId);
            return binding.withColumnName(columnId, HiddenColumns.formatName(columnId));
        });
        return retiredIds;
    }

    /** Returns the columns that only dropped sources have filled, if a new one among {@code filledIds} can be their new name. */
    List<Integer> listOrphanedColumnIds(Set<Integer> filledIds) {
        if (editor.getColumns().stream()
                .noneMatch(column -> HiddenColumns.isHidden(column)
                        && filledIds.contains(column.id())
                        && !origin.sourceColumnNames.containsKey(column.id()))) {
            return List.of();
        }
        return origin.sourceColumnNames.keySet().stream()
                .filter(columnId -> !filledIds.contains(columnId)
                        && !releasedColumnIds.contains(columnId)
                        && !definition.schema().keyColumnIds().contains(columnId)
                        && listBoundColumns(listPeerBindings(), columnId).isEmpty())
                .toList();
    }

    /** Records that the reconciling source now fills {@code columnId} from another of its columns. */
    void recordReplacement(int columnId) {
        int lastColumnId =
                editor.getColumns().stream().mapToInt(ColumnSchema::id).max().orElseThrow();
        origin.replacements.merge(
                columnId, new ColumnReplacement(lastColumnId, Set.of(sourceId)), (old, _) -> old.withSource(sourceId));
    }

    /** See {@link TableOrigin#unknownDefaults}. */
    void recordUnknownDefault(int columnId) {
        origin.unknownDefaults.putIfAbsent(columnId, Set.of());
    }

    /** Returns the reconciling source's entry of {@link TableOrigin#movedColumnIds}. */
    Map<Integer, Integer> getMovedColumnIds() {
        return origin.movedColumnIds.getOrDefault(sourceId, Map.of());
    }

    void setMovedColumnIds(Map<Integer, Integer> columnIds) {
        if (columnIds.isEmpty()) {
            origin.movedColumnIds.remove(sourceId);
        } else {
            origin.movedColumnIds.put(sourceId, Map.copyOf(columnIds));
        }
    }

    int addHiddenColumn(DataType type, @Nullable String defaultText) {
        editor.addColumn(new ColumnSchema(0, HiddenColumns.formatName(0), type, true, defaultText));
        int columnId = editor.getColumns().getLast().id();
        editor.renameColumn(HiddenColumns.formatName(0), HiddenColumns.formatName(columnId));
        return columnId;
    }

    /**
     * Derives what queries see from the bindings. The first source that adds, renames or drops a column decides, but a
     * dropped column is only hidden while another source fills it, because a later step of a migration can restore its name.
     */
    void updateVisibleColumns(Set<Integer> keyColumnIds) {
        List<TableBinding> active = listActiveBindings();
        List<TableBinding> all = origin.bindings.values().stream().distinct().toList();
        Map<Integer, String> newNames = new LinkedHashMap<>();
        for (ColumnSchema column : editor.getColumns()) {
            int columnId = column.id();
            boolean isReleased = active.stream()
                    .anyMatch(binding -> binding.releasedColumnIds().contains(columnId));
            List<TableBinding.Column> bound = listBoundColumns(active, columnId);
            if ((isReleased || HiddenColumns.isHidden(column))
                    && listBoundColumns(all, columnId).isEmpty()
                    && !keyColumnIds.contains(columnId)
                    && origin.retainedColumns.values().stream()
                            .noneMatch(retained -> HiddenColumns.isHidden(column) && retained.hasColumn(columnId))) {
                recordAlias(column);
                editor.dropColumn(column.name());
            } else if (isReleased) {
                hideColumn(column);
            } else if (!bound.isEmpty() && isAlterable()) {
                String name = bound.getFirst().name();
                String followedName = origin.sourceColumnNames.computeIfAbsent(columnId, _ -> name);
                if (HiddenColumns.isHidden(column)
                        || (isNewlyNamed(columnId)
                                && !name.equals(followedName)
                                && findFormerColumnId(name) != columnId)
                        || isNameReused(columnId, followedName)
                        || bound.stream().noneMatch(other -> other.name().equals(followedName))) {
                    hideColumn(column);
                    // The operator can have made the source's rename in advance.
                    origin.columnAliases.remove(followedName, name);
                    newNames.put(columnId, name);
                }
            }
        }
        newNames.forEach(this::showColumn);
        if (editor.getColumns().stream()
                .anyMatch(column -> HiddenColumns.isHidden(column)
                        && definition.shardKeyColumnIds().contains(column.id()))) {
            editor.setShardKey(List.of());
        }
        origin.formerColumnIds.values().removeIf(columnId -> findColumn(columnId) == null);
        List<Integer> followedIds =
                origin.bindings.keySet().stream().filter(this::isFollowed).toList();
        origin.replacements
                .entrySet()
                .removeIf(entry -> findColumn(entry.getKey()) == null
                        || entry.getValue().sourceIds().containsAll(followedIds));
        origin.outdatedTypeColumnIds.removeIf(columnId -> findColumn(columnId) == null);
        origin.sourceColumnNames.keySet().removeIf(columnId -> findColumn(columnId) == null);
        origin.unknownDefaults.keySet().removeIf(columnId -> findColumn(columnId) == null);
        Set<Integer> columnIds =
                editor.getColumns().stream().map(ColumnSchema::id).collect(Collectors.toSet());
        origin.bindings.replaceAll((_, binding) -> binding.withReleasedColumnIds(
                binding.releasedColumnIds().stream().filter(columnIds::contains).collect(Collectors.toSet())));
    }

    /** A column that the reconciling source has just given {@code name} takes it from another, which its sources then leave. */
    private void showColumn(int columnId, String name) {
        int predecessorId = findVisibleColumnId(name);
        String visibleName = chooseVisibleName(name, findColumn(predecessorId));
        List<ColumnSchema> namesakes = editor.getColumns().stream()
                .filter(column -> column.name().equals(visibleName) || column.id() == predecessorId)
                .toList();
        if (namesakes.isEmpty() || isNewlyNamed(columnId)) {
            namesakes.forEach(this::hideColumn);
            // A pushed log can use the sources' name, so that must become a former name of this column.
            String firstName = hasColumn(name) ? visibleName : name;
            editor.renameColumn(HiddenColumns.formatName(columnId), firstName);
            if (!firstName.equals(visibleName)) {
                editor.renameColumn(firstName, visibleName);
            }
            origin.sourceColumnNames.put(columnId, name);
            origin.columnAliases.remove(name);
        }
    }

    /** An operator's rename applies to each column that the sources call {@code name}, unless another has taken the alias. */
    private String chooseVisibleName(String name, @Nullable ColumnSchema predecessor) {
        if (predecessor != null) {
            return predecessor.name();
        }
        String alias = origin.columnAliases.getOrDefault(name, name);
        return hasColumn(alias) ? name : alias;
    }

    private boolean hasColumn(String name) {
        return editor.getColumns().stream().anyMatch(column -> column.name().equals(name));
    }

    private void recordAlias(ColumnSchema column) {
        if (!HiddenColumns.isHidden(column) && !getSourceName(column).equals(column.name())) {
            origin.columnAliases.put(getSourceName(column), column.name());
        }
    }

    /** Returns whether the reconciling source fills the column, but has another column with {@code name}. */
    private boolean isNameReused(int columnId, String name) {
        TableBinding binding = Objects.requireNonNull(origin.bindings.get(sourceId));
        return binding.findColumn(columnId) != null
                && binding.findColumnId(name) != 0
                && binding.findColumnId(name) != columnId;
    }

    private boolean isNewlyNamed(int columnId) {
        TableBinding.Column column =
                Objects.requireNonNull(origin.bindings.get(sourceId)).findColumn(columnId);
        return column != null && !oldBinding.columns().isEmpty() && oldBinding.findColumnId(column.name()) != columnId;
    }

    private void hideColumn(ColumnSchema column) {
        if (!HiddenColumns.isHidden(column)) {
            recordAlias(column);
            editor.renameColumn(column.name(), HiddenColumns.formatName(column.id()));
        }
    }

    private String getSourceName(ColumnSchema column) {
        return origin.sourceColumnNames.getOrDefault(column.id(), column.name());
    }

    private boolean isActive(int id) {
        return origin.createdStaged || !isStaged(id);
    }

    private boolean isStaged(int id) {
        return Objects.requireNonNull(catalog.sources().get(id)).staged();
    }

    boolean isFollowed(int id) {
        SourceDefinition source = Objects.requireNonNull(catalog.sources().get(id));
        return source.origin() != null && !source.finished();
    }
}
