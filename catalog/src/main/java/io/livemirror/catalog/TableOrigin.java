package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the connectors of the sources of one mirrored table know of each other. It can still list sources that were dropped.
 *
 * @param groups each distinct binding once, because shards differ only during a migration
 * @param validFromMicros by source id, the oldest snapshot at which its rows agree with its binding, or {@link #UNSEEN}
 * @param awaitedSourceIds the sources that have not run the migration which gave another source this table
 * @param formerTableIds the mirrored tables that this one has replaced, whose column ids it keeps
 * @param formerNames the names that a source's table had before a rename
 * @param formerColumnIds by the name that a source's column had before a rename, the column that it fills since
 * @param excludedColumnNames the sources' names of the columns that an operator has dropped
 * @param sourceColumnNames by column id, the name on the sources, which an operator's rename does not change
 * @param createdStaged whether a staged source created the table
 * @param replacements by column id
 * @param revertMicros by source id, its {@code validFromMicros} before DDL of which its log has nothing yet
 * @param validities by source id; below feature level 2, {@code validFromMicros} covers that DDL too
 * @param droppedSourceColumnIds the columns with a default whose last source was dropped
 * @param movedColumnIds by source id and the source's column number, the column to which views and grants have followed it. The
 *     source's log can lack that move after a restart. Empty below feature level 2.
 * @param droppedSourceNames the table's names on dropped sources, until an active source has reconciled it
 * @param outdatedTypeColumnIds the columns whose type is only that of a dropped or a staged source
 * @param columnAliases by a name on the sources that no visible column has, the name that an operator gave it
 * @param unknownDefaults by the id of a column whose value is unknown in the rows of a source that lacks it, the finished sources for
 *     which RELOAD TABLE has accepted NULL
 * @param unexchangedSourceIds the sources that have yet to repeat another's exchange of this table's name
 * @param enumValues by the id of an enum column with a value that only some sources have renamed, their definitions; empty below feature
 *     level 4
 * @param retainedColumns by source id
 * @param refusals by the id of a source that could not prove its table's identity, until a superuser confirms it; empty below feature level 5
 */
public record TableOrigin(
        List<Group> groups,
        Map<Integer, Long> validFromMicros,
        Set<Integer> awaitedSourceIds,
        Set<Integer> formerTableIds,
        Set<String> formerNames,
        Map<String, Integer> formerColumnIds,
        Set<String> excludedColumnNames,
        Map<Integer, String> sourceColumnNames,
        boolean createdStaged,
        List<RowMask> masks,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, ColumnReplacement> replacements,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Long> revertMicros,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, DefinitionValidity> validities,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Integer> droppedSourceColumnIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Map<Integer, Integer>> movedColumnIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> droppedSourceNames,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Integer> outdatedTypeColumnIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> columnAliases,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Set<Integer>> unknownDefaults,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Integer> unexchangedSourceIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Set<EnumValues>> enumValues,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, RetainedColumns> retainedColumns,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Refusal> refusals) {
    /** The source has not seen the mirrored table yet, so its log does not show that rows are missing. */
    public static final long UNSEEN = Long.MAX_VALUE;

    public static final TableOrigin EMPTY = new TableOrigin(
            List.of(), Map.of(), Set.of(), Set.of(), Set.of(), Map.of(), Set.of(), Map.of(), false, List.of(), Map.of(),
            Map.of(), Map.of(), Set.of(), Map.of(), Set.of(), Set.of(), Map.of(), Map.of(), Set.of(), Map.of(),
            Map.of(), Map.of());

    public TableOrigin {
        refusals = Objects.requireNonNullElse(refusals, Map.of());
        replacements = Objects.requireNonNullElse(replacements, Map.of());
        revertMicros = Objects.requireNonNullElse(revertMicros, Map.of());
        validities = Objects.requireNonNullElse(validities, Map.of());
        droppedSourceColumnIds = Objects.requireNonNullElse(droppedSourceColumnIds, Set.of());
        movedColumnIds = Objects.requireNonNullElse(movedColumnIds, Map.of());
        droppedSourceNames = Objects.requireNonNullElse(droppedSourceNames, Set.of());
        outdatedTypeColumnIds = Objects.requireNonNullElse(outdatedTypeColumnIds, Set.of());
        columnAliases = Objects.requireNonNullElse(columnAliases, Map.of());
        unknownDefaults = Objects.requireNonNullElse(unknownDefaults, Map.of());
        unexchangedSourceIds = Objects.requireNonNullElse(unexchangedSourceIds, Set.of());
        enumValues = Objects.requireNonNullElse(enumValues, Map.of());
        retainedColumns = Objects.requireNonNullElse(retainedColumns, Map.of());
    }

    /** The queries that fail on a source's table whose identity is unconfirmed, in ascending order. */
    public enum Refusal {
        /** Only a superuser can read the table, and not through a view. */
        ROLES_AND_VIEWS,
        /** It can have the values of an excluded column. */
        ALL_QUERIES
    }

    /** The sources that have one binding. */
    public record Group(TableBinding binding, Set<Integer> sourceIds) {}

    /** One definition of an enum. Its {@code valueIds} are equal for the same value in other definitions, whatever its label is there. */
    public record EnumValues(List<String> labels, List<String> valueIds) {}

    /** A mutable copy, with the bindings by source id. */
    public static final class Builder {
        public final SortedMap<Integer, TableBinding> bindings = new TreeMap<>();
        public final Map<Integer, Long> validFromMicros;
        public final Set<Integer> awaitedSourceIds;
        public final Set<Integer> formerTableIds;
        public final Set<String> formerNames;
        public final Map<String, Integer> formerColumnIds;
        public final Set<String> excludedColumnNames;
        public final Map<Integer, String> sourceColumnNames;
        public final List<RowMask> masks;
        public final Map<Integer, ColumnReplacement> replacements;
        public final Map<Integer, Long> revertMicros;
        public final Map<Integer, DefinitionValidity> validities;
        public final Set<Integer> droppedSourceColumnIds;
        public final Map<Integer, Map<Integer, Integer>> movedColumnIds;
        public final Set<String> droppedSourceNames;
        public final Set<Integer> outdatedTypeColumnIds;
        public final Map<String, String> columnAliases;
        public final Map<Integer, Set<Integer>> unknownDefaults;
        public final Set<Integer> unexchangedSourceIds;
        public final Map<Integer, Set<EnumValues>> enumValues;
        public final Map<Integer, RetainedColumns> retainedColumns;
        public final Map<Integer, Refusal> refusals;
        public boolean createdStaged;

        /** Omits the sources that {@code catalog} does not have. */
        public Builder(TableOrigin origin, Catalog catalog) {
            origin.groups.forEach(group -> group.sourceIds.forEach(id -> bindings.put(id, group.binding)));
            validFromMicros = new HashMap<>(origin.validFromMicros);
            awaitedSourceIds = new HashSet<>(origin.awaitedSourceIds);
            formerTableIds = new HashSet<>(origin.formerTableIds);
            formerNames = new HashSet<>(origin.formerNames);
            formerColumnIds = new HashMap<>(origin.formerColumnIds);
            excludedColumnNames = new HashSet<>(origin.excludedColumnNames);
            sourceColumnNames = new HashMap<>(origin.sourceColumnNames);
            createdStaged = origin.createdStaged;
            replacements = new HashMap<>(origin.replacements);
            revertMicros = new HashMap<>(origin.revertMicros);
            validities = new HashMap<>(origin.validities);
            droppedSourceColumnIds = new HashSet<>(origin.droppedSourceColumnIds);
            movedColumnIds = new HashMap<>(origin.movedColumnIds);
            droppedSourceNames = new HashSet<>(origin.droppedSourceNames);
            outdatedTypeColumnIds = new HashSet<>(origin.outdatedTypeColumnIds);
            columnAliases = new HashMap<>(origin.columnAliases);
            unknownDefaults = new HashMap<>(origin.unknownDefaults);
            unexchangedSourceIds = new HashSet<>(origin.unexchangedSourceIds);
            enumValues = new HashMap<>(origin.enumValues);
            retainedColumns = new HashMap<>(origin.retainedColumns);
            refusals = new HashMap<>(origin.refusals);
            Set<Integer> sourceIds = catalog.sources().keySet();
            refusals.keySet().retainAll(sourceIds);
            bindings.keySet().retainAll(sourceIds);
            revertMicros.keySet().retainAll(sourceIds);
            retainedColumns.keySet().retainAll(sourceIds);
            validities.keySet().retainAll(sourceIds);
            movedColumnIds.keySet().retainAll(sourceIds);
            validFromMicros.keySet().retainAll(sourceIds);
            awaitedSourceIds.retainAll(sourceIds);
            unexchangedSourceIds.retainAll(sourceIds);
            masks = new ArrayList<>(origin.masks);
            masks.removeIf(mask -> !sourceIds.contains(mask.sourceId()));
        }

        /** Makes queries fail until each source with a connector has begun its load, or found that it lacks the table. */
        public void markUnseen(Catalog catalog) {
            masks.clear();
            retainedColumns.clear();
            for (SourceDefinition source : catalog.sources().values()) {
                if (source.origin() != null && !source.finished()) {
                    validFromMicros.put(source.id(), UNSEEN);
                } else {
                    bindings.remove(source.id());
                }
            }
        }

        public TableOrigin build() {
            Map<TableBinding, Set<Integer>> sourceIds = new LinkedHashMap<>();
            bindings.forEach((id, binding) ->
                    sourceIds.computeIfAbsent(binding, _ -> new HashSet<>()).add(id));
            return new TableOrigin(
                    sourceIds.entrySet().stream()
                            .map(entry -> new Group(entry.getKey(), Set.copyOf(entry.getValue())))
                            .toList(),
                    Map.copyOf(validFromMicros),
                    Set.copyOf(awaitedSourceIds),
                    Set.copyOf(formerTableIds),
                    Set.copyOf(formerNames),
                    Map.copyOf(formerColumnIds),
                    Set.copyOf(excludedColumnNames),
                    Map.copyOf(sourceColumnNames),
                    createdStaged,
                    List.copyOf(masks),
                    Map.copyOf(replacements),
                    Map.copyOf(revertMicros),
                    Map.copyOf(validities),
                    Set.copyOf(droppedSourceColumnIds),
                    Map.copyOf(movedColumnIds),
                    Set.copyOf(droppedSourceNames),
                    Set.copyOf(outdatedTypeColumnIds),
                    Map.copyOf(columnAliases),
                    Map.copyOf(unknownDefaults),
                    Set.copyOf(unexchangedSourceIds),
                    Map.copyOf(enumValues),
                    Map.copyOf(retainedColumns),
                    Map.copyOf(refusals));
        }
    }

    public @Nullable TableBinding findBinding(int sourceId) {
        for (Group group : groups) {
            if (group.sourceIds.contains(sourceId)) {
                return group.binding;
            }
        }
        return null;
    }

    public DefinitionValidity getValidity(int sourceId) {
        return validities.getOrDefault(sourceId, DefinitionValidity.NONE);
    }

    /** Returns the oldest snapshot at which a scan can read the source's values of {@code columnIds}, or {@link #UNSEEN}. */
    public long getValidFromMicros(int sourceId, TableSchema table, Collection<Integer> columnIds) {
        long micros = validFromMicros.getOrDefault(sourceId, Long.MIN_VALUE);
        DefinitionValidity validity = validities.get(sourceId);
        return validity == null ? micros : Math.max(micros, validity.getValidFromMicros(table, columnIds));
    }

    /** Returns the columns that {@code sourceId} lacks, and that have no known or accepted value in its rows. */
    public List<Integer> listUnknownColumnIds(int sourceId) {
        TableBinding binding = findBinding(sourceId);
        return unknownDefaults.entrySet().stream()
                .filter(entry -> binding != null
                        && binding.findColumn(entry.getKey()) == null
                        && !entry.getValue().contains(sourceId))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether a source has filled the column, and rows without it can have a value. That is only the first shard's default. */
    public boolean hasSourceDefault(ColumnSchema column, Catalog catalog) {
        return (column.defaultText() != null || unknownDefaults.containsKey(column.id()))
                && (droppedSourceColumnIds.contains(column.id())
                        || groups.stream()
                                .filter(group -> group.binding.findColumn(column.id()) != null)
                                .flatMap(group -> group.sourceIds.stream())
                                .map(id -> catalog.sources().get(id))
                                .anyMatch(source -> source != null && source.origin() != null && !source.staged()));
    }

    /** Returns whether a staged source created the table, and a query of {@code sources} must not see it. */
    public boolean isHiddenFrom(List<SourceDefinition> sources) {
        return createdStaged
                && !sources.isEmpty()
                && sources.stream().noneMatch(source -> source.staged() || findBinding(source.id()) != null);
    }
}
