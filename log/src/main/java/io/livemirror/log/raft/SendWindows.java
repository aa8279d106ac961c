package io.livemirror.log.raft;

import io.livemirror.log.wal.LogEntry;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * One group's shares of the bytes that its node may have in flight to each peer. They bound the connection's queue on this
 * node, and the entries that wait for the disk on the peer.
 */
final class SendWindows {
    /** This much needs no share, so that small commits and control entries never wait for another group. */
    private static final int UNSHARED_BYTES = 32 << 10;

    private final RaftGroup group;
    private final ReplicatedLog node;
    private final SortedMap<Integer, SharedWindow.Share> sharesByPeerId = new TreeMap<>();

    SendWindows(RaftGroup group, ReplicatedLog node) {
        this.group = group;
        this.node = node;
    }

    /** Like {@link EntryReader#read}, for a peer that has stored {@code storedIndex}. It also returns no entry while it waits. */
    List<LogEntry> readEntries(
            int peerId, EntryReader reader, long storedIndex, long firstIndex, long lastIndex, int windowBytes) {
        long endIndex = reader.findReadEnd(firstIndex, lastIndex, windowBytes);
        long requiredBytes = group.getLog().countBytes(storedIndex, endIndex) - UNSHARED_BYTES;
        boolean isAdmitted = requiredBytes <= 0
                || (!node.isCongested(peerId)
                        && sharesByPeerId
                                .computeIfAbsent(
                                        peerId, _ -> node.getSendWindow(peerId).createShare(group::markChanged))
                                .tryGrow(requiredBytes));
        return isAdmitted ? reader.read(firstIndex, endIndex, windowBytes) : List.of();
    }

    /** Gives back what exceeds the bytes that are in flight to each peer, or being read for it. */
    void shrinkShares(IntToLongFunction heldBytesByPeerId) {
        sharesByPeerId.forEach((peerId, share) -> {
            if (share.getBytes() > 0) {
                share.shrinkTo(heldBytesByPeerId.applyAsLong(peerId) - UNSHARED_BYTES);
            }
        });
    }

    void releaseShares() {
        sharesByPeerId.values().forEach(SharedWindow.Share::release);
    }
}
