package io.livemirror.cluster.catalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges a node's catalog into a store whose history has forked from it. Nodes and placements stay the store's. */
public record CatalogMerge(CatalogStore store, ForkRecords records, Catalog known) {
    /** Returns the stored version that replaces {@code known}, or throws if the two histories conflict. */
    public Catalog mergeDefinitions() throws IOException {
        while (true) {
            Catalog stored = store.readNewest(null);
            Catalog merged = computeDefinitions(stored);
            // The node's logs can name each of its versions, so later definitions need a higher one.
            boolean isBehind = stored.version() < known.version();
            if (merged.equals(stored) && !isBehind) {
                return stored;
            }
            long version = stored.version() + 1;
            Catalog next = combineCatalogs(
                    isBehind ? stored : merged,
                    stored,
                    version,
                    isBehind ? stored.definitionVersion() : version,
                    stored.identity().withNextVersionId());
            if (!isBehind) {
                records.writeRecord(next, known);
            }
            if (store.create(next)) {
                store.writeTombstones(version);
            }
        }
    }

    /** Returns the catalog at which {@code known} and {@code stored} have forked, without its secrets, if it is recorded. */
    public @Nullable Catalog findBase(Catalog stored) throws IOException {
        long forkVersion = findForkVersion(stored);
        return records.listIncludedCatalogs(stored).stream()
                .filter(catalog -> catalog.version() == forkVersion && findForkVersion(catalog) == forkVersion)
                .findFirst()
                .orElse(null);
    }

    private Catalog computeDefinitions(Catalog stored) throws IOException {
        long forkVersion = findForkVersion(stored);
        if (forkVersion == 0
                || known.features().clusterLevel() > stored.features().clusterLevel()) {
            throw describeConflict(stored);
        }
        long includedVersion = records.listIncludedCatalogs(stored).stream()
                .mapToLong(this::findForkVersion)
                .reduce(forkVersion, Math::max);
        if (known.definitionVersion() <= includedVersion) {
            return stored;
        }
        Catalog base = stored.definitionVersion() <= forkVersion ? ForkRecords.redactSecrets(stored) : findBase(stored);
        // A second merge of the same history would repeat the changes of the first.
        Catalog merged = (base == null || includedVersion > forkVersion)
                ? null
                : new DefinitionMerge(base, known, stored).mergeBranches();
        if (merged == null) {
            throw describeConflict(stored);
        }
        return merged;
    }

    private LivemirrorException describeConflict(Catalog stored) throws IOException {
        Catalog base = findBase(stored);
        return new LivemirrorException(
                SqlState.CONFIG_FILE_ERROR,
                ("object_store is a copy that was put back, and has another history than catalog version %d in data_directory."
                                + " Their changes cannot be merged. On the running nodes, repeat the DDL that they lack (check %s)."
                                + " Then start this node with an empty data_directory, and run `livemirror admin recover`")
                        .formatted(
                                known.version(),
                                String.join(
                                        ", ",
                                        base == null
                                                ? DefinitionMerge.describeDifferences(known, stored)
                                                : DefinitionMerge.describeDifferences(
                                                        ForkRecords.redactSecrets(known), base))));
    }

    /** Returns the newest version that {@code known} and {@code stored} share, or 0 if they record none. */
    public long findForkVersion(Catalog stored) {
        for (long version = Math.min(known.version(), stored.version()); ; version--) {
            String versionId = known.identity().findVersionId(known.version() - version);
            if (versionId == null) {
                return 0;
            }
            if (versionId.equals(stored.identity().findVersionId(stored.version() - version))) {
                return version;
            }
        }
    }

    private static Catalog combineCatalogs(
            Catalog definitions, Catalog stored, long version, long definitionVersion, ClusterIdentity identity) {
        SortedMap<Integer, SourceDefinition> sources = new TreeMap<>(definitions.sources());
        sources.replaceAll((id, source) ->
                source.withPlacement(stored.sources().getOrDefault(id, source).placement()));
        return new Catalog(
                version,
                definitionVersion,
                stored.clusterId(),
                identity,
                stored.features(),
                definitions.nextId(),
                definitions.servingReplicaCount(),
                definitions.schemaNames(),
                definitions.tables(),
                sources,
                definitions.views(),
                definitions.roles(),
                stored.nodes(),
                definitions.bindings());
    }
}
