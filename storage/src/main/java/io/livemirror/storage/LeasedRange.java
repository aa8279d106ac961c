package io.livemirror.storage;

/** The oldest and the newest timestamp that a lease holds at or above a store's horizon. */
public record LeasedRange(long oldestTimestamp, long newestTimestamp) {
    public static final LeasedRange EMPTY = new LeasedRange(Long.MAX_VALUE, Long.MIN_VALUE);
}
