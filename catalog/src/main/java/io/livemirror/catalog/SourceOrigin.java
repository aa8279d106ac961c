package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The database that a connector follows for a source. A <i>subscription</i> is whatever makes that database retain its
 * change log for the source. The owner, the source's id and the generation identify it.
 *
 * @param connectorName the lower-case word after FROM in CREATE SOURCE
 * @param connectionUrl is encrypted, and never appears in logs, errors or system tables
 * @param options the options of CREATE SOURCE, which only the connector interprets
 * @param reloadCounts the number of RELOAD TABLE statements by table id; the connector reloads when one changes
 * @param ownerId the cluster incarnation that owns the subscription; null stands for the cluster's first
 * @param generation the number of times that the whole source has been reloaded, each time with a new subscription
 * @param excludedTables the database's tables that the mirror omits on purpose
 * @param unpublishedByName for each table name that the connector has looked up, whether the database has such a table
 *     and does not publish it; null until the source has run at feature level 3. See {@link OmittedTables}.
 * @param concurrentReloads by table id, the catalog version of the last RELOAD TABLE ... CONCURRENTLY that is incomplete
 * @param reloadSequences by table id, the sequence at which the source's log had all repairs of the last complete one
 */
public record SourceOrigin(
        String connectorName,
        String connectionUrl,
        Map<String, String> options,
        Map<Integer, Integer> reloadCounts,
        @Nullable String ownerId,
        int generation,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> excludedTables,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Boolean> unpublishedByName,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Long> concurrentReloads,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Long> reloadSequences) {
    public SourceOrigin {
        options = Map.copyOf(options);
        reloadCounts = Map.copyOf(reloadCounts);
        excludedTables = Set.copyOf(Objects.requireNonNullElse(excludedTables, Set.of()));
        unpublishedByName = unpublishedByName == null ? null : Map.copyOf(unpublishedByName);
        concurrentReloads = Map.copyOf(Objects.requireNonNullElse(concurrentReloads, Map.of()));
        reloadSequences = Map.copyOf(Objects.requireNonNullElse(reloadSequences, Map.of()));
    }

    public SourceOrigin(
            String connectorName,
            String connectionUrl,
            Map<String, String> options,
            Map<Integer, Integer> reloadCounts,
            @Nullable String ownerId,
            int generation) {
        this(
                connectorName,
                connectionUrl,
                options,
                reloadCounts,
                ownerId,
                generation,
                Set.of(),
                null,
                Map.of(),
                Map.of());
    }

    public SourceOrigin(
            String connectorName,
            String connectionUrl,
            Map<String, String> options,
            Map<Integer, Integer> reloadCounts,
            @Nullable String ownerId,
            int generation,
            Set<String> excludedTables,
            @Nullable Map<String, Boolean> unpublishedByName,
            Map<Integer, Long> concurrentReloads) {
        this(
                connectorName,
                connectionUrl,
                options,
                reloadCounts,
                ownerId,
                generation,
                excludedTables,
                unpublishedByName,
                concurrentReloads,
                Map.of());
    }

    public SourceOrigin withExcludedTables(Set<String> names) {
        return new SourceOrigin(
                connectorName,
                connectionUrl,
                options,
                reloadCounts,
                ownerId,
                generation,
                names,
                unpublishedByName,
                concurrentReloads,
                reloadSequences);
    }

    public SourceOrigin withUnpublishedByName(@Nullable Map<String, Boolean> lookups) {
        return new SourceOrigin(
                connectorName,
                connectionUrl,
                options,
                reloadCounts,
                ownerId,
                generation,
                excludedTables,
                lookups,
                concurrentReloads,
                reloadSequences);
    }

    public SourceOrigin withConnectionUrl(String url) {
        return new SourceOrigin(
                connectorName,
                url,
                options,
                reloadCounts,
                ownerId,
                generation,
                excludedTables,
                unpublishedByName,
                concurrentReloads,
                reloadSequences);
    }

    public SourceOrigin withReload(int tableId) {
        Map<Integer, Integer> counts = new HashMap<>(reloadCounts);
        counts.merge(tableId, 1, Integer::sum);
        return new SourceOrigin(
                connectorName,
                connectionUrl,
                options,
                counts,
                ownerId,
                generation,
                excludedTables,
                unpublishedByName,
                concurrentReloads,
                reloadSequences);
    }

    /** A null {@code catalogVersion} removes the request. */
    public SourceOrigin withConcurrentReload(int tableId, @Nullable Long catalogVersion) {
        Map<Integer, Long> requests = new HashMap<>(concurrentReloads);
        requests.compute(tableId, (_, _) -> catalogVersion);
        return new SourceOrigin(
                connectorName,
                connectionUrl,
                options,
                reloadCounts,
                ownerId,
                generation,
                excludedTables,
                unpublishedByName,
                requests,
                reloadSequences);
    }

    /** A null {@code sequence} removes the table's entry in {@link #reloadSequences}. */
    public SourceOrigin withReloadSequence(int tableId, @Nullable Long sequence) {
        Map<Integer, Long> sequences = new HashMap<>(reloadSequences);
        sequences.compute(tableId, (_, _) -> sequence);
        return new SourceOrigin(
                connectorName,
                connectionUrl,
                options,
                reloadCounts,
                ownerId,
                generation,
                excludedTables,
                unpublishedByName,
                concurrentReloads,
                sequences);
    }

    /** Returns the origin with a RELOAD TABLE for each complete concurrent reload whose repairs follow {@code savedSequence}. */
    public SourceOrigin withLostReloads(long savedSequence) {
        SourceOrigin origin = this;
        for (Map.Entry<Integer, Long> reload : reloadSequences.entrySet()) {
            if (reload.getValue() > savedSequence) {
                origin = origin.withReload(reload.getKey()).withReloadSequence(reload.getKey(), null);
            }
        }
        return origin;
    }

    /** Returns the origin with a new subscription, which the cluster of {@code catalog} owns. */
    public SourceOrigin withNewSubscription(Catalog catalog) {
        return new SourceOrigin(
                connectorName,
                connectionUrl,
                options,
                reloadCounts,
                catalog.identity().incarnationId(),
                generation + 1,
                excludedTables,
                unpublishedByName,
                concurrentReloads,
                reloadSequences);
    }

    /** Only PostgreSQL exports a snapshot at an exact position of its log. The other connectors' copies overlap their changes. */
    public boolean repeatsChangesInLoads() {
        return !connectorName.equals("postgres");
    }

    /** Only a new snapshot of Debezium has a table's rows again. */
    public boolean loadsSingleTables() {
        return !connectorName.equals("kafka");
    }

    /** Topics can omit changes without a trace, so a change that does not match the mirrored rows is the only evidence. */
    public boolean failsOnAnomalies() {
        return connectorName.equals("kafka");
    }

    public String getOwnerId(Catalog catalog) {
        return ownerId == null ? catalog.clusterId() : ownerId;
    }

    /** Returns whether the subscription is that of the cluster from which {@code catalog} was restored or copied. */
    public boolean isPaused(Catalog catalog) {
        return !getOwnerId(catalog).equals(catalog.identity().incarnationId());
    }

    @Override
    public String toString() {
        return "SourceOrigin[connectorName=" + connectorName + "]";
    }
}
