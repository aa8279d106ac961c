package io.livemirror.log.raft;

import java.util.stream.Stream;

/** What a member asks its leader to do with the group's {@link OpenTransaction}. */
public enum TransactionVerdict {
    CONTINUE(0),
    /** Abandon it, so that a checkpoint can free its entries. Its sender then repeats it. */
    RETRY(MemberFlags.RETRY_TRANSACTION),
    /** Refuse it, because it alone has more entries than the member's heap can hold. */
    EXCEEDS_ENTRY_LIMIT(MemberFlags.RETRY_TRANSACTION | MemberFlags.EXCEEDS_ENTRY_LIMIT),
    /** Refuse it, because it alone has filled the member's disk twice. */
    EXCEEDS_DISK(MemberFlags.RETRY_TRANSACTION | MemberFlags.EXCEEDS_DISK);

    final int flags;

    TransactionVerdict(int flags) {
        this.flags = flags;
    }

    /** Returns the most severe verdict in the combined {@code flags} of some members. */
    static TransactionVerdict fromFlags(int flags) {
        return Stream.of(EXCEEDS_DISK, EXCEEDS_ENTRY_LIMIT, RETRY)
                .filter(verdict -> (flags & verdict.flags) == verdict.flags)
                .findFirst()
                .orElse(CONTINUE);
    }
}
