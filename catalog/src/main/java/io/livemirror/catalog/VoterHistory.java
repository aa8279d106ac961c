package io.livemirror.catalog;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds the nodes that can confirm each other's outdated rights. They count the voters of their own catalog. Thread-safe. */
final class VoterHistory {
    private final CatalogExchange exchange;
    private final Set<VoterSet> formerSets = new HashSet<>();
    private Catalog catalog;
    /** The version after the last one that this node skipped. Until then, any message since its start suffices. */
    private long gapEndVersion = 1;

    VoterHistory(CatalogExchange exchange, Catalog catalog) {
        this.exchange = exchange;
        this.catalog = catalog;
    }

    synchronized void recordCatalog(Catalog newer) {
        List<Integer> voterIds = Majorities.listVoterIds(catalog);
        if (!voterIds.equals(Majorities.listVoterIds(newer))) {
            formerSets.add(new VoterSet(voterIds, newer.version()));
        }
        formerSets.addAll(newer.identity().formerVoterSets());
        if (newer.version() > catalog.version() + 1) {
            gapEndVersion = newer.version();
        }
        catalog = newer;
        pruneFormerSets();
    }

    /** Forgets the sets of which no majority can be outdated, and returns whether any remains. */
    synchronized boolean pruneFormerSets() {
        formerSets.removeIf(set -> !mayHaveOutdatedMajority(set));
        return !formerSets.isEmpty();
    }

    synchronized boolean mayHaveOutdatedMajority(VoterSet set) {
        return !listMajorityIds(set, Set.of()).isEmpty();
    }

    /** Returns the members of each majority that may lack {@code version}, which {@code currentIds} are known to have. */
    synchronized Set<Integer> listOutdatedMajorityIds(long version, Set<Integer> currentIds) {
        List<Integer> voterIds = Majorities.listVoterIds(catalog);
        Set<Integer> nodeIds = new TreeSet<>(listMajorityIds(new VoterSet(voterIds, version), currentIds));
        for (VoterSet set : formerSets) {
            nodeIds.addAll(
                    listMajorityIds(new VoterSet(set.voterIds(), Math.min(version, set.endVersion())), currentIds));
        }
        // Any two nodes that may still have a set from below feature level 4 can be a majority of it.
        Set<Integer> silentIds = listOutdatedIds(new VoterSet(voterIds, Math.min(version, gapEndVersion)), currentIds);
        if (silentIds.size() > 1) {
            nodeIds.addAll(silentIds);
        }
        return nodeIds;
    }

    private Set<Integer> listMajorityIds(VoterSet set, Set<Integer> currentIds) {
        Set<Integer> nodeIds = listOutdatedIds(set, currentIds);
        return Majorities.isMajority(nodeIds, set.voterIds()) ? nodeIds : Set.of();
    }

    /** Omits the nodes that the operator has declared lost. */
    private Set<Integer> listOutdatedIds(VoterSet set, Set<Integer> currentIds) {
        Set<Integer> nodeIds = exchange.listOutdatedNodeIds(set.voterIds(), set.endVersion());
        nodeIds.removeIf(
                nodeId -> currentIds.contains(nodeId) || catalog.identity().hasLostDisk(nodeId));
        return nodeIds;
    }
}
