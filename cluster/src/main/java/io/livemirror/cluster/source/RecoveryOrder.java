package io.livemirror.cluster.source;

import org.jspecify.annotations.Nullable;

/**
 * Tells a member to lead a new epoch of a source as its only voter.
 *
 * @param snapshot an encoded snapshot that replaces the member's log, or null to continue that log
 */
public record RecoveryOrder(int sourceId, int epoch, byte @Nullable [] snapshot) {}
