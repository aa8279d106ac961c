package io.livemirror.query;

import io.livemirror.core.thread.ResourceShare;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/** One query's position in a class of cost, and then its right to run. Thread-safe. */
final class CostPermit {
    static final int ENCODED_BYTES = 4 * Long.BYTES + 4 * Integer.BYTES + 3;

    final long id;
    final Lane lane;
    final ResourceShare share;
    final long queryStartMicros;
    final long costNanos;

    /** The part of the cluster's nodes that the query reads, up to 1. */
    final float nodeFraction;

    /** The memory that the query is expected to hold on its busiest node, or has held there if that is more. */
    volatile long grantBytes;

    volatile boolean isShortOfMemory;
    volatile Runnable grantListener = () -> {};
    private volatile boolean isGranted;

    /** Each has its own classes. The order is part of a message. */
    enum Lane {
        DEFAULT,
        /** A burst of scans must not delay dashboards. */
        FRESH,
        /** A cached dashboard that waited behind the others would lose its partial aggregates, and become a scan. */
        CACHED
    }

    /** Decides when permits are granted. */
    interface Issuer {
        /** Grants {@code permit} now or later. Its listener must not block. */
        void addPermit(CostPermit permit);

        /** Grants a waiting permit at once, whatever the limits. */
        void forceGrant(CostPermit permit);

        /** Removes a waiting or granted permit. Idempotent. */
        void removePermit(CostPermit permit);
    }

    CostPermit(Lane lane, ResourceShare share, long queryStartMicros, long costNanos, float nodeFraction) {
        this(ThreadLocalRandom.current().nextLong(), lane, share, queryStartMicros, costNanos, nodeFraction);
    }

    private CostPermit(
            long id, Lane lane, ResourceShare share, long queryStartMicros, long costNanos, float nodeFraction) {
        this.id = id;
        this.lane = lane;
        this.share = share;
        this.queryStartMicros = queryStartMicros;
        this.costNanos = costNanos;
        this.nodeFraction = nodeFraction;
    }

    static CostPermit readFrom(ByteBuffer message) {
        CostPermit permit = new CostPermit(
                message.getLong(),
                Lane.values()[message.get()],
                new ResourceShare(1, message.getInt(), message.getInt(), message.getInt()),
                message.getLong(),
                message.getLong(),
                message.getFloat());
        permit.grantBytes = message.getLong();
        permit.isShortOfMemory = message.get() != 0;
        permit.isGranted = message.get() != 0;
        return permit;
    }

    @SuppressWarnings("EnumOrdinal")
    void writeTo(ByteBuffer message) {
        message.putLong(id).put((byte) lane.ordinal());
        message.putInt(share.groupId()).putInt(share.groupWeight()).putInt(share.roleId());
        message.putLong(queryStartMicros).putLong(costNanos).putFloat(nodeFraction);
        message.putLong(grantBytes).put((byte) (isShortOfMemory ? 1 : 0)).put((byte) (isGranted ? 1 : 0));
    }

    /** Returns the permit that the query needs once it has used {@code newCostNanos}. */
    CostPermit createSuccessor(long newCostNanos) {
        CostPermit successor = new CostPermit(lane, share, queryStartMicros, newCostNanos, nodeFraction);
        successor.grantBytes = grantBytes;
        successor.isShortOfMemory = isShortOfMemory;
        successor.grantListener = grantListener;
        return successor;
    }

    boolean isGranted() {
        return isGranted;
    }

    void markGranted() {
        isGranted = true;
        grantListener.run();
    }
}
