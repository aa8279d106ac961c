package io.livemirror.execution.memory;

import io.livemirror.core.thread.ResourceShare;
import java.nio.ByteBuffer;

/**
 * Whose query this is. It is the same on every node that works for the query.
 *
 * @param memoryPercent the part of each node's query memory that the role's resource group may use
 * @param countsAsRunning whether the query needs one of its group's {@code max_running_queries}
 * @param startMicros when the query first started, on its gateway's wall clock
 * @param preemptionCount how often it has given up its memory and started again
 */
public record QueryOwner(
        ResourceShare share, int memoryPercent, boolean countsAsRunning, long startMicros, int preemptionCount) {
    public static final int ENCODED_BYTES = 5 * Integer.BYTES + Long.BYTES;

    /** The owner of internal queries. */
    public static final QueryOwner SYSTEM = new QueryOwner(ResourceShare.SYSTEM, 100, false, 0, 0);

    public static QueryOwner readFrom(ByteBuffer message) {
        return new QueryOwner(
                new ResourceShare(1, message.getInt(), message.getInt(), message.getInt()),
                message.getInt(),
                false,
                message.getLong(),
                message.getInt());
    }

    public void writeTo(ByteBuffer message) {
        message.putInt(share.groupId()).putInt(share.groupWeight()).putInt(share.roleId());
        message.putInt(memoryPercent).putLong(startMicros).putInt(preemptionCount);
    }

    public QueryOwner withNextPreemption() {
        return new QueryOwner(share, memoryPercent, countsAsRunning, startMicros, preemptionCount + 1);
    }
}
