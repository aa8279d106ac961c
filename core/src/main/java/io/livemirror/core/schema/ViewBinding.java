package io.livemirror.core.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the names and constants in a view's text meant when it was created.
 *
 * @param timeZoneId of the creating session, or null if a release before 0.4.0 created the view
 * @param createdMicros the value of the constant {@code 'now'}
 * @param renamedLabels in the order in which the sources have last reached their definitions
 * @param knownEnumHashes of the enum definitions in which the text's meaning is recorded; null below feature level 3
 */
public record ViewBinding(
        @Nullable String timeZoneId,
        long createdMicros,
        List<Reference> references,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RenamedLabel> renamedLabels,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RenamedType> renamedTypes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> knownEnumHashes) {
    public ViewBinding {
        references = List.copyOf(references);
        renamedLabels = List.copyOf(Objects.requireNonNullElse(renamedLabels, List.of()));
        renamedTypes = List.copyOf(Objects.requireNonNullElse(renamedTypes, List.of()));
        knownEnumHashes = knownEnumHashes == null
                ? null
                : knownEnumHashes.stream().distinct().sorted().toList();
    }

    public ViewBinding(@Nullable String timeZoneId, long createdMicros, List<Reference> references) {
        this(timeZoneId, createdMicros, references, List.of(), List.of(), null);
    }

    /**
     * A relation's name as the text has it, and the columns that the text uses of it.
     *
     * @param relationIndex among the view's referenced relations, or -1 for one in {@code builtInSchemaName}
     * @param columnCount of the relation, used or not
     * @param nextColumnId the lowest id of a column that the table has gained since
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Reference(
            @Nullable String schemaName,
            String name,
            int relationIndex,
            @Nullable String builtInSchemaName,
            int columnCount,
            int nextColumnId,
            List<Column> columns) {
        public Reference {
            columns = List.copyOf(columns);
        }

        public Reference withColumns(List<Column> newColumns) {
            return new Reference(
                    schemaName, name, relationIndex, builtInSchemaName, columnCount, nextColumnId, newColumns);
        }
    }

    /**
     * A used column.
     *
     * @param id is 0 in a view, whose columns keep their names, and once the sources have dropped the column and reused its id
     * @param type is null if it was not known yet
     * @param backfillId a backfilled column that has taken this one's name, and replaces it once it is dropped
     * @param formerNames the names that the column has had on the source, and that no other column has taken
     * @param copyIds the columns that had this one's value in every row when it was dropped; one that takes its name replaces it
     * @param sourceTargets by source id, the targets that differ from {@code id} and {@code backfillId} during a migration
     */
    public record Column(
            int index,
            int id,
            String name,
            @Nullable DataType type,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer backfillId,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> formerNames,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Integer> copyIds,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Target> sourceTargets) {
        public Column {
            formerNames = Set.copyOf(Objects.requireNonNullElse(formerNames, Set.of()));
            copyIds = Set.copyOf(Objects.requireNonNullElse(copyIds, Set.of()));
            sourceTargets = Map.copyOf(Objects.requireNonNullElse(sourceTargets, Map.of()));
        }

        public static Column of(int index, int id, String name, @Nullable DataType type) {
            return new Column(index, id, name, type, null, Set.of(), Set.of(), Map.of());
        }

        public Target getTarget(int sourceId) {
            return sourceTargets.getOrDefault(sourceId, new Target(id, backfillId, formerNames, copyIds));
        }

        /** {@code targets} has each source of the table by id. They are stored only while they differ. */
        public Column withTargets(Map<Integer, Target> targets) {
            List<Target> distinct = targets.values().stream().distinct().toList();
            boolean hasSameIds = distinct.stream()
                            .map(target -> new Target(target.id, target.backfillId))
                            .distinct()
                            .count()
                    == 1;
            // A source that is added later starts with this target.
            Target base = hasSameIds ? distinct.getFirst() : new Target(id, backfillId, formerNames, copyIds);
            return new Column(
                    index,
                    base.id,
                    name,
                    type,
                    base.backfillId,
                    base.formerNames,
                    base.copyIds,
                    distinct.size() == 1 ? Map.of() : targets);
        }
    }

    /** The mirrored columns that have one source's values of a {@link Column}. */
    public record Target(
            int id,
            @Nullable Integer backfillId,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> formerNames,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<Integer> copyIds) {
        public Target {
            formerNames = Set.copyOf(Objects.requireNonNullElse(formerNames, Set.of()));
            copyIds = Set.copyOf(Objects.requireNonNullElse(copyIds, Set.of()));
        }

        public Target(int id, @Nullable Integer backfillId) {
            this(id, backfillId, Set.of(), Set.of());
        }
    }

    public @Nullable Reference findReference(@Nullable String schemaName, String name) {
        return references.stream()
                .filter(reference -> reference.name.equals(name) && Objects.equals(reference.schemaName, schemaName))
                .findFirst()
                .orElse(null);
    }

    public ViewBinding withReferences(List<Reference> newReferences) {
        return new ViewBinding(timeZoneId, createdMicros, newReferences, renamedLabels, renamedTypes, knownEnumHashes);
    }

    public ViewBinding withRenamedLabels(List<RenamedLabel> labels) {
        return new ViewBinding(timeZoneId, createdMicros, references, labels, renamedTypes, knownEnumHashes);
    }

    public ViewBinding withRenamedTypes(List<RenamedType> types) {
        return new ViewBinding(timeZoneId, createdMicros, references, renamedLabels, types, knownEnumHashes);
    }

    public boolean isKnownEnum(EnumType type) {
        return knownEnumHashes == null || knownEnumHashes.contains(hashDefinition(type));
    }

    public ViewBinding withKnownEnums(List<EnumType> types) {
        return withKnownEnumHashes(types.stream().distinct().map(ViewBinding::hashDefinition));
    }

    public ViewBinding withAddedKnownEnum(EnumType type) {
        return knownEnumHashes == null
                ? this
                : withKnownEnumHashes(Stream.concat(knownEnumHashes.stream(), Stream.of(hashDefinition(type))));
    }

    private ViewBinding withKnownEnumHashes(Stream<Long> hashes) {
        return new ViewBinding(timeZoneId, createdMicros, references, renamedLabels, renamedTypes, hashes.toList());
    }

    /** The catalog stores the result. No PostgreSQL name contains the separator NUL. */
    private static long hashDefinition(EnumType type) {
        String text = String.join("\0", type.schemaName(), type.name(), String.join("\0", type.getLabels()));
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }
}
