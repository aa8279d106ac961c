package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What tells the state of this cluster from lost, old or copied state.
 *
 * @param incarnationId equals the cluster id at first, and changes when a cluster starts on a restored backup or on a
 *     copy of the object store. Nodes of different incarnations do not connect to each other.
 * @param storeLocations the names under which nodes have reached this object store; a copy has another
 * @param disks the data directory of each node that has ever started, by node id
 * @param versionIds the random ids of the latest catalog versions, newest first, as hexadecimal digits
 * @param restorePending whether the sources of a restored backup have yet to be placed and started
 * @param senderFenceId changes when this incarnation may have lost catalog versions that a sender knows. It is null below
 *     feature level 3.
 * @param branchIds by version, the id of the first version after each of the latest starts of a process. A put-back is followed by
 *     starts, so histories diverge at one of these, however many versions ago. It is null below feature level 3.
 * @param formerVoterSets those of which a majority may still run with an earlier catalog
 */
public record ClusterIdentity(
        String incarnationId,
        List<String> storeLocations,
        SortedMap<Integer, NodeDisk> disks,
        String versionIds,
        boolean restorePending,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String senderFenceId,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable NavigableMap<Long, String> branchIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<VoterSet> formerVoterSets) {
    /** A data directory. It has lost what its node had logged for the sources below {@code firstSourceId}. */
    public record NodeDisk(String id, int firstSourceId) {
        /** The id of a disk that the operator has declared lost. */
        public static final String LOST_ID = "lost";
    }

    private static final int VERSION_ID_LENGTH = 8;
    private static final int MAX_VERSION_ID_COUNT = 256;
    private static final int MAX_BRANCH_COUNT = 512;

    public ClusterIdentity {
        storeLocations = List.copyOf(storeLocations);
        disks = Collections.unmodifiableSortedMap(new TreeMap<>(disks));
        formerVoterSets = List.copyOf(Objects.requireNonNullElse(formerVoterSets, List.of()));
    }

    public static ClusterIdentity createInitial(String incarnationId) {
        return new ClusterIdentity(incarnationId, List.of(), new TreeMap<>(), "", false, null, null, List.of());
    }

    /** Returns the identity of a cluster that starts on a copy of this one's object store. */
    public ClusterIdentity withNewIncarnation() {
        return new ClusterIdentity(
                UUID.randomUUID().toString(),
                List.of(),
                disks,
                versionIds,
                restorePending,
                senderFenceId,
                branchIds,
                List.of());
    }

    public ClusterIdentity withStoreLocation(String location) {
        List<String> locations = Stream.concat(storeLocations.stream(), Stream.of(location))
                .distinct()
                .toList();
        return new ClusterIdentity(
                incarnationId, locations, disks, versionIds, restorePending, senderFenceId, branchIds, formerVoterSets);
    }

    public ClusterIdentity withDisk(int nodeId, NodeDisk disk) {
        SortedMap<Integer, NodeDisk> newDisks = new TreeMap<>(disks);
        newDisks.put(nodeId, disk);
        return new ClusterIdentity(
                incarnationId,
                storeLocations,
                newDisks,
                versionIds,
                restorePending,
                senderFenceId,
                branchIds,
                formerVoterSets);
    }

    /** Fences the disk of {@code nodeId}. A process that still runs on it stops when it finds that it is no longer registered. */
    public ClusterIdentity withLostDisk(int nodeId, int nextSourceId) {
        return withDisk(nodeId, new NodeDisk(NodeDisk.LOST_ID, nextSourceId));
    }

    public boolean hasLostDisk(int nodeId) {
        NodeDisk disk = disks.get(nodeId);
        return disk != null && disk.id().equals(NodeDisk.LOST_ID);
    }

    public ClusterIdentity withRestorePending(boolean isPending) {
        return new ClusterIdentity(
                incarnationId, storeLocations, disks, versionIds, isPending, senderFenceId, branchIds, formerVoterSets);
    }

    public ClusterIdentity withSenderFenceId(String fenceId) {
        return new ClusterIdentity(
                incarnationId, storeLocations, disks, versionIds, restorePending, fenceId, branchIds, formerVoterSets);
    }

    ClusterIdentity withFormerVoterSets(List<VoterSet> sets) {
        return new ClusterIdentity(
                incarnationId, storeLocations, disks, versionIds, restorePending, senderFenceId, branchIds, sets);
    }

    /** Returns the id by which a sender recognizes the history that has defined its table ids. */
    public String formatHistoryId() {
        return senderFenceId == null ? incarnationId : incarnationId + "/" + senderFenceId;
    }

    /** Returns the ids of the latest catalog versions, newest first. */
    public List<String> listVersionIds() {
        return IntStream.range(0, versionIds.length() / VERSION_ID_LENGTH)
                .mapToObj(index -> versionIds.substring(index * VERSION_ID_LENGTH, (index + 1) * VERSION_ID_LENGTH))
                .toList();
    }

    /** Returns whether this catalog is {@code versionCount} versions before the one that has {@code laterVersionIds}. */
    public boolean isAncestorOf(String laterVersionIds, long versionCount) {
        String versionId = findVersionId(0);
        return versionId != null
                && versionCount >= 0
                && versionCount < MAX_VERSION_ID_COUNT
                && laterVersionIds.startsWith(versionId, (int) versionCount * VERSION_ID_LENGTH);
    }

    /** Returns whether the data directory of {@code nodeId} was replaced after {@code sourceId} was created. */
    public boolean hasReplacedDisk(int nodeId, int sourceId) {
        NodeDisk disk = disks.get(nodeId);
        return disk != null && sourceId < disk.firstSourceId();
    }

    ClusterIdentity withNextVersionId() {
        String ids = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt()) + versionIds;
        return new ClusterIdentity(
                incarnationId,
                storeLocations,
                disks,
                ids.substring(0, Math.min(ids.length(), MAX_VERSION_ID_COUNT * VERSION_ID_LENGTH)),
                restorePending,
                senderFenceId,
                branchIds,
                formerVoterSets);
    }

    /** Records that this catalog, whose number is {@code version}, is the first after a start. */
    ClusterIdentity withBranch(long version) {
        NavigableMap<Long, String> ids = new TreeMap<>(getBranchIds());
        ids.put(version, Objects.requireNonNull(findVersionId(0)));
        if (ids.size() > MAX_BRANCH_COUNT) {
            ids.pollFirstEntry();
        }
        return new ClusterIdentity(
                incarnationId, storeLocations, disks, versionIds, restorePending, senderFenceId, ids, formerVoterSets);
    }

    long getLastBranchVersion() {
        return getBranchIds().isEmpty() ? 0 : getBranchIds().lastKey();
    }

    /** Returns whether this history has {@code olderVersion} on the branch of {@code older}. A forgotten branch gives false. */
    boolean containsBranch(ClusterIdentity older, long olderVersion) {
        return Objects.equals(
                getBranchIds().floorEntry(olderVersion), older.getBranchIds().lastEntry());
    }

    private NavigableMap<Long, String> getBranchIds() {
        return branchIds == null ? Collections.emptyNavigableMap() : branchIds;
    }

    /** Returns the id of the catalog {@code versionCount} versions before this one, or null if it is not recorded. */
    @Nullable
    String findVersionId(long versionCount) {
        long offset = versionCount * VERSION_ID_LENGTH;
        return offset < versionIds.length()
                ? versionIds.substring((int) offset, (int) offset + VERSION_ID_LENGTH)
                : null;
    }
}
