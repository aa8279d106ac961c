package io.livemirror.log.raft;

import io.livemirror.core.Checksums;

/** What the application's headers and snapshots say about the {@linkplain GroupLog#getDigest digests} of a log. */
public interface DigestFormat {
    /** For a log without digests. */
    DigestFormat NONE = new DigestFormat() {};

    /** Returns whether the entry with {@code header}, and the later ones of its term, have digests. */
    default boolean startsDigests(byte[] header) {
        return false;
    }

    /** Returns the checksum of those bytes of {@code header} that are equal on all members. */
    default int computeHeaderChecksum(byte[] header) {
        return Checksums.computeChecksum(header);
    }

    /** Returns the digest of the last entry that the snapshot with {@code snapshotData} replaces. */
    default long readSnapshotDigest(byte[] snapshotData) {
        return 0;
    }
}
