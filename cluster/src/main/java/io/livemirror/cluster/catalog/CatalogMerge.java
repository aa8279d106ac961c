package io.livemirror.cluster.catalog;

import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges a node's catalog into a store whose history has forked from it. Nodes and placements stay the store's. */
public record CatalogMerge(CatalogStore store, Catalog known) {
    /** Returns the stored version that replaces {@code known}, or null if both histories have changed definitions. */
    public @Nullable Catalog mergeDefinitions() throws IOException {
        while (true) {
            Catalog stored = store.readNewest(null);
            long forkVersion = findForkVersion(stored);
            if (forkVersion == 0
                    || known.features().clusterLevel() != stored.features().clusterLevel()) {
                return null;
            }
            boolean addsDefinitions = known.definitionVersion() > forkVersion
                    && !stored.equals(combineCatalogs(
                            known, stored, stored.version(), stored.definitionVersion(), stored.identity()));
            if (addsDefinitions && stored.definitionVersion() > forkVersion) {
                return null;
            }
            // The node's logs can name each of its versions, so later definitions need a higher one.
            boolean isBehind = stored.version() < known.version();
            if (!addsDefinitions && !isBehind) {
                return stored;
            }
            long version = stored.version() + 1;
            if (store.create(combineCatalogs(
                    isBehind ? stored : known,
                    stored,
                    version,
                    isBehind ? stored.definitionVersion() : version,
                    stored.identity().withNextVersionId()))) {
                store.writeTombstones(version);
            }
        }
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
