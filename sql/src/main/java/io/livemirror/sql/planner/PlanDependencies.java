package io.livemirror.sql.planner;

import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationStatistics;
import io.livemirror.sql.relation.RowSample;
import io.livemirror.sql.relation.SampleSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records the catalog's answers during planning, so that any session can check whether it would get the same ones. */
final class PlanDependencies {
    /** {@code views} are the enclosing views, outermost first, whose lookup resolved the name. */
    private record Request(
            List<Relation.View> views, @Nullable String schemaName, String name) {}

    private record EnumCheck(List<Relation.View> views, EnumType type) {}

    /** A table that grew or shrank by this factor may need another join order. */
    private static final double MAX_ROW_COUNT_RATIO = 2;

    /** How long a plan is used whose sample has not arrived in time. */
    private static final long SAMPLE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** In the order of the requests, so that a view is verified before its lookup is used. */
    private final Map<Request, @Nullable Relation> relations = new LinkedHashMap<>();

    private final Map<Request, @Nullable DataType> sourceTypes = new HashMap<>();
    private final Map<Integer, @Nullable Collation> sourceDefaults = new HashMap<>();
    private final Set<EnumCheck> enumChecks = new HashSet<>();
    private final Map<Integer, Long> rowCounts = new HashMap<>();
    private final Map<TableSchema, Boolean> samplePermissions = new HashMap<>();
    private final long createdNanos = System.nanoTime();
    private volatile boolean lacksSample;
    private boolean hasSingleSource;

    /** Returns a lookup that records into this object, which does not retain {@code lookup}. */
    RelationLookup wrapLookup(RelationLookup lookup) {
        return wrapLookup(lookup, List.of());
    }

    private RelationLookup wrapLookup(RelationLookup lookup, List<Relation.View> views) {
        return new RelationLookup() {
            @Override
            public @Nullable Relation findRelation(@Nullable String schemaName, String name) {
                Relation relation = lookup.findRelation(schemaName, name);
                relations.put(new Request(views, schemaName, name), relation);
                return relation;
            }

            @Override
            public @Nullable DataType findSourceType(@Nullable String schemaName, String name) {
                DataType type = lookup.findSourceType(schemaName, name);
                sourceTypes.put(new Request(views, schemaName, name), type);
                return type;
            }

            @Override
            public @Nullable Collation findSourceDefault(int tableId) {
                Collation collation = lookup.findSourceDefault(tableId);
                sourceDefaults.put(tableId, collation);
                return collation;
            }

            @Override
            public void requireKnownEnum(EnumType type) {
                lookup.requireKnownEnum(type);
                enumChecks.add(new EnumCheck(views, type));
            }

            @Override
            public RelationLookup getViewLookup(Relation.View view) {
                return wrapLookup(
                        lookup.getViewLookup(view),
                        Stream.concat(views.stream(), Stream.of(view)).toList());
            }

            @Override
            public RelationStatistics getStatistics(int tableId) {
                RelationStatistics statistics = lookup.getStatistics(tableId);
                rowCounts.put(tableId, statistics.rowCount());
                return statistics;
            }

            @Override
            public int getSourceCount() {
                int sourceCount = lookup.getSourceCount();
                hasSingleSource = sourceCount == 1;
                return sourceCount;
            }
        };
    }

    /** Like {@link #wrapLookup}. A role that may not sample a table never gets a plan that depends on its values. */
    SampleSource wrapSamples(SampleSource samples) {
        return new SampleSource() {
            @Override
            public boolean maySample(TableSchema table) {
                return samplePermissions.computeIfAbsent(table, samples::maySample);
            }

            @Override
            public CompletableFuture<Optional<RowSample>> requestSample(TableSchema table, Set<Integer> columnIds) {
                return samples.requestSample(table, columnIds).thenApply(sample -> {
                    if (sample.isEmpty()) {
                        lacksSample = true;
                    }
                    return sample;
                });
            }
        };
    }

    private static RelationLookup findLookup(RelationLookup lookup, List<Relation.View> views) {
        RelationLookup viewLookup = lookup;
        for (Relation.View view : views) {
            viewLookup = viewLookup.getViewLookup(view);
        }
        return viewLookup;
    }

    boolean isCurrent(RelationLookup lookup, SampleSource samples) {
        if (lacksSample && System.nanoTime() - createdNanos > SAMPLE_RETRY_NANOS) {
            return false;
        }
        for (Map.Entry<Request, @Nullable Relation> entry : relations.entrySet()) {
            if (!Objects.equals(
                    findLookup(lookup, entry.getKey().views)
                            .findRelation(entry.getKey().schemaName, entry.getKey().name),
                    entry.getValue())) {
                return false;
            }
        }
        for (Map.Entry<Request, @Nullable DataType> entry : sourceTypes.entrySet()) {
            if (!Objects.equals(
                    findLookup(lookup, entry.getKey().views)
                            .findSourceType(entry.getKey().schemaName, entry.getKey().name),
                    entry.getValue())) {
                return false;
            }
        }
        for (Map.Entry<Integer, @Nullable Collation> entry : sourceDefaults.entrySet()) {
            if (!Objects.equals(lookup.findSourceDefault(entry.getKey()), entry.getValue())) {
                return false;
            }
        }
        for (Map.Entry<TableSchema, Boolean> entry : samplePermissions.entrySet()) {
            if (samples.maySample(entry.getKey()) != entry.getValue()) {
                return false;
            }
        }
        enumChecks.forEach(check -> findLookup(lookup, check.views).requireKnownEnum(check.type));
        for (Map.Entry<Integer, Long> entry : rowCounts.entrySet()) {
            double ratio = (lookup.getStatistics(entry.getKey()).rowCount() + 1.0) / (entry.getValue() + 1.0);
            if (ratio > MAX_ROW_COUNT_RATIO || ratio < 1 / MAX_ROW_COUNT_RATIO) {
                return false;
            }
        }
        return hasSingleSource == (lookup.getSourceCount() == 1);
    }
}
