package io.livemirror.connector.kafka;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.connector.runtime.schema.TableExposure;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Fails a MySQL table that {@link TableSuccession} has matched by name, if it can be another saved table with equal columns and fewer readers.
 * The evidence is a comparison of the snapshot's rows with the mirrored ones. The next snapshot confirms the match.
 */
final class ExchangeDetector {
    /**
     * @param table the saved table of {@code mapping}, after the known renames
     * @param id Debezium's name of the table
     * @param exposureTest tests whether its readers would gain data of a mirrored table
     */
    private record Candidate(
            PublishedTable table, TableMapping mapping, TableSchema schema, String id, IntPredicate exposureTest) {
        boolean exposesRowsOf(Candidate other) {
            return other.table.oid() != table.oid() && exposureTest.test(other.schema.id());
        }

        /** Returns the mirrored column with the values of the column {@code name}, or 0. */
        int findColumnId(String name) {
            return table.columns().stream()
                    .filter(column -> column.name().equals(name))
                    .mapToInt(column -> mapping.findFilledColumnId(column.number()))
                    .findFirst()
                    .orElse(0);
        }

        @Nullable
        DataType findType(String name) {
            int columnIndex = schema.findColumnIndex(findColumnId(name));
            return columnIndex < 0 ? null : schema.columns().get(columnIndex).type();
        }

        /** Returns why the previous match has failed the table, or an empty text. */
        String getSavedProblem() {
            String problem = mapping.source().keyProblem();
            return problem != null && problem.startsWith(PROBLEM_PREFIX) ? problem : "";
        }
    }

    /** {@link TableSubstitution}'s problems have it too. */
    private static final String PROBLEM_PREFIX = "can have been renamed from ";

    private final Catalog catalog;
    private final Map<Integer, TableMapping> mappingsByOid;
    private final RowSampler sampler;
    private final StreamTracker tracker;
    private final SnapshotScan scan;
    private final Map<String, String> problemsByName = new TreeMap<>();

    /** By {@link Candidate#id}. The first lacks a table that is not loaded. */
    private final Map<String, RowSample> mirrorSamples = new HashMap<>();

    private final Map<String, RowSample> snapshotSamples = new HashMap<>();

    /** By {@link Candidate#id}, the sampled columns of a loaded table. */
    private final Map<String, List<Integer>> columnIdsById = new HashMap<>();

    /** By {@link Candidate#id}, the rows of all {@link #snapshotSamples} that a mirrored table has. Empty if its scan has failed. */
    private final Map<String, Optional<RowSample>> searchResults = new HashMap<>();

    /** {@code mappings} are those from before the snapshot {@code scan}. */
    ExchangeDetector(
            Catalog catalog,
            Collection<TableMapping> mappings,
            RowSampler sampler,
            StreamTracker tracker,
            SnapshotScan scan) {
        this.catalog = catalog;
        mappingsByOid = TableMapping.mapPublishedByOid(mappings);
        this.sampler = sampler;
        this.tracker = tracker;
        this.scan = scan;
    }

    /**
     * Returns the problems among the matched {@code tables} by name, and adds them to the tracker. The caller saves them in the
     * transaction that discards the mirrored rows.
     */
    Map<String, String> findProblems(Collection<PublishedTable> tables) {
        Map<String, Set<String>> columnsByIdentity = tracker.mapUntracedColumnNames();
        Map<Set<String>, List<Candidate>> groups = new HashMap<>();
        for (PublishedTable table : tables) {
            TableMapping mapping = mappingsByOid.get(table.oid());
            TableDefinition definition =
                    mapping == null ? null : catalog.tables().get(mapping.tableId());
            String identity = TableSuccession.getIdentity(table);
            Set<String> columnNames = columnsByIdentity.get(identity);
            if (mapping == null || definition == null || columnNames == null) {
                continue;
            }
            Candidate candidate = new Candidate(
                    table,
                    mapping,
                    definition.schema(),
                    identity,
                    TableExposure.createExposureTest(catalog, mapping.tableId()));
            groups.computeIfAbsent(columnNames, _ -> new ArrayList<>()).add(candidate);
            // An interrupted load has discarded the evidence.
            if (candidate.getSavedProblem().contains(describeScan())) {
                addProblem(candidate, candidate.getSavedProblem());
            }
        }
        groups.values()
                .removeIf(group ->
                        group.stream().noneMatch(first -> group.stream().anyMatch(first::exposesRowsOf)));
        readSamples(groups);
        groups.values().forEach(this::compareRows);
        return problemsByName;
    }

    /** Samples the columns that all loaded tables of a group have with one type. {@code groups} is by the names of their columns. */
    private void readSamples(Map<Set<String>, List<Candidate>> groups) {
        Map<String, SequencedMap<String, DataType>> typesById = new HashMap<>();
        groups.forEach((columnNames, group) -> {
            List<Candidate> loaded =
                    group.stream().filter(member -> member.mapping.isLoaded()).toList();
            SequencedMap<String, DataType> typesByName = new TreeMap<>();
            for (String name : columnNames) {
                DataType type = loaded.isEmpty() ? null : loaded.getFirst().findType(name);
                if (type != null && loaded.stream().allMatch(member -> type.equals(member.findType(name)))) {
                    typesByName.put(name, type);
                }
            }
            if (typesByName.isEmpty()) {
                return;
            }
            group.forEach(member -> typesById.put(member.id, typesByName));
            for (Candidate member : loaded) {
                List<Integer> columnIds =
                        typesByName.keySet().stream().map(member::findColumnId).toList();
                columnIdsById.put(member.id, columnIds);
                mirrorSamples.compute(member.id, (_, _) -> sampler.sampleMirror(member.schema, columnIds));
            }
        });
        if (!mirrorSamples.isEmpty()) {
            snapshotSamples.putAll(sampler.sampleSnapshot(scan, typesById));
        }
    }

    /** One table cannot have taken another's name if either of them still has its rows. */
    private void compareRows(List<Candidate> group) {
        List<Candidate> changed = group.stream()
                .filter(member -> !hasSamples(member)
                        || !Objects.requireNonNull(snapshotSamples.get(member.id))
                                .hasSameRows(Objects.requireNonNull(mirrorSamples.get(member.id))))
                .toList();
        for (Candidate candidate : changed) {
            if (candidate.getSavedProblem().isEmpty()) {
                changed.stream()
                        .filter(other -> candidate.exposesRowsOf(other)
                                && (hasSamples(candidate) || hasSamples(other))
                                && !keepsRows(candidate, other)
                                && !keepsRows(other, candidate)
                                && !keepsUnsampledRows(candidate, other)
                                && !keepsUnsampledRows(other, candidate))
                        .findFirst()
                        .ifPresent(other -> addRename(candidate, other));
            }
        }
    }

    private boolean hasSamples(Candidate candidate) {
        return mirrorSamples.containsKey(candidate.id) && snapshotSamples.containsKey(candidate.id);
    }

    /** Returns whether the snapshot of {@code candidate} resembles its mirrored rows, and no less than those of {@code other}. */
    private boolean keepsRows(Candidate candidate, Candidate other) {
        return computeSimilarity(candidate, candidate) >= Math.max(1, computeSimilarity(candidate, other));
    }

    /**
     * The first rows have nothing in common if they were deleted, or if MySQL has read another index or order. Returns whether the
     * snapshot's sample of {@code candidate} then resembles its whole mirrored table more than that of {@code other}.
     */
    private boolean keepsUnsampledRows(Candidate candidate, Candidate other) {
        if (!hasSamples(candidate) || computeSimilarity(candidate, other) > 0) {
            return false;
        }
        RowSample sample = Objects.requireNonNull(snapshotSamples.get(candidate.id));
        long similarity = searchMirror(candidate).map(sample::computeSimilarity).orElse(0L);
        return similarity > 0
                && (!mirrorSamples.containsKey(other.id)
                        || searchMirror(other)
                                .filter(found -> sample.computeSimilarity(found) < similarity)
                                .isPresent());
    }

    private Optional<RowSample> searchMirror(Candidate candidate) {
        return searchResults.computeIfAbsent(
                candidate.id,
                id -> Optional.ofNullable(sampler.searchMirror(
                        candidate.schema,
                        Objects.requireNonNull(columnIdsById.get(id)),
                        snapshotSamples.values().stream()
                                .flatMapToLong(RowSample::streamHashes)
                                .sorted()
                                .toArray())));
    }

    private long computeSimilarity(Candidate snapshotTable, Candidate mirroredTable) {
        RowSample snapshotSample = snapshotSamples.get(snapshotTable.id);
        RowSample mirrorSample = mirrorSamples.get(mirroredTable.id);
        return snapshotSample == null || mirrorSample == null ? 0 : mirrorSample.computeSimilarity(snapshotSample);
    }

    private void addRename(Candidate candidate, Candidate other) {
        addProblem(
                candidate,
                "%s%s%s, which the topics do not show; check its grants, policies and views. To match it by name, %s"
                        .formatted(PROBLEM_PREFIX, other.table.formatName(), describeScan(), Remedies.NEW_SNAPSHOT));
    }

    private void addProblem(Candidate candidate, String problem) {
        tracker.addProblem(candidate.id, problem);
        problemsByName.put(candidate.table.formatName(), problem);
    }

    private String describeScan() {
        return " before the snapshot of " + Instant.ofEpochMilli(scan.startMillis());
    }
}
