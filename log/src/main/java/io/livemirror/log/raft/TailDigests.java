package io.livemirror.log.raft;

import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a candidate needs to compare a voter's log with its own, if both end in the same term.
 *
 * @param unconfirmedIndex see {@link GroupLog#getUnconfirmedIndex}
 * @param firstIndex is not before the last entry that the voter knows to be committed, unless the candidate lacks that
 * @param digests of the voter's entries from {@code firstIndex} to the end of the shorter log
 */
record TailDigests(long unconfirmedIndex, long firstIndex, long[] digests) {
    /** Of two logs that diverge, one is uncommitted from there on, and a window holds fewer entries than this. */
    private static final int MAX_DIGEST_COUNT = 1 << 18;

    /** Returns null if the terms and indexes suffice to compare the voter's {@code log} with that of {@code request}. */
    static @Nullable TailDigests describeTail(GroupLog log, long commitIndex, Message.VoteRequest request) {
        long endIndex = Math.min(log.getLastIndex(), request.lastIndex());
        if (request.lastTerm() != log.getLastTerm()
                || endIndex < log.getSnapshot().index()
                || log.getDigest(endIndex) == 0) {
            return null;
        }
        long firstIndex = Math.clamp(
                Math.max(commitIndex, request.firstDigestIndex()), endIndex - MAX_DIGEST_COUNT + 1, endIndex);
        return new TailDigests(
                log.getUnconfirmedIndex(),
                firstIndex,
                LongStream.rangeClosed(firstIndex, endIndex).map(log::getDigest).toArray());
    }

    static TailDigests decode(ByteBuffer source) {
        return new TailDigests(
                source.getLong(),
                source.getLong(),
                LongStream.generate(source::getLong).limit(source.getInt()).toArray());
    }

    void encode(ByteBuffer target) {
        target.putLong(unconfirmedIndex).putLong(firstIndex).putInt(digests.length);
        for (long digest : digests) {
            target.putLong(digest);
        }
    }

    int getEncodedBytes() {
        return Integer.BYTES + Long.BYTES * (2 + digests.length);
    }

    long getEndIndex() {
        return firstIndex + digests.length - 1;
    }

    long getDigest(long index) {
        return digests[(int) (index - firstIndex)];
    }
}
