package io.livemirror.execution.memory;

import io.livemirror.core.thread.ResourceShare;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Divides a node's query memory among resource groups and their roles, and its spill space among roles. Thread-safe. */
public final class RoleMemories {
    // What idle sessions hold is limited for all roles, so that queries can run, and more tightly for each, so that
    // none takes it all.
    private static final int ROLE_SUSPENDED_PERCENT = 50;
    private static final int TOTAL_SUSPENDED_PERCENT = 60;
    private static final int ROLE_SESSION_PERCENT = 30;
    private static final int TOTAL_SESSION_PERCENT = 35;

    private final MemoryPool nodePool;
    private final MemoryPool nodeSpillPool;
    private final MemoryPool suspendedQuota;
    private final MemoryPool sessionQuota;
    private final RoleMemory systemMemory;
    private final Map<Integer, Group> groups = new ConcurrentHashMap<>();

    private record Group(MemoryPool pool, Map<Integer, RoleMemory> roles) {}

    /** One role's memory on this node. */
    public final class RoleMemory {
        private final MemoryPool pool;
        private final MemoryPool spillPool;
        private final MemoryPool roleSuspendedQuota = suspendedQuota.createChild(computeBytes(ROLE_SUSPENDED_PERCENT));
        private final MemoryPool roleSessionQuota = sessionQuota.createChild(computeBytes(ROLE_SESSION_PERCENT));

        private RoleMemory(MemoryPool pool, MemoryPool spillPool) {
            this.spillPool = spillPool;
            this.pool = pool;
        }

        public MemoryPool getPool() {
            return pool;
        }

        public MemoryPool getSpillPool() {
            return spillPool;
        }

        /** Returns a reservation in {@code taskPool} for a thread that waits for its client. */
        public MemoryReservation createSuspendedReservation(MemoryPool taskPool) {
            return new MemoryReservation(taskPool, roleSuspendedQuota);
        }

        /** Returns a reservation for messages, prepared statements and portals. */
        public MemoryReservation createSessionReservation() {
            return new MemoryReservation(pool, roleSessionQuota);
        }
    }

    public RoleMemories(MemoryPool nodePool, MemoryPool nodeSpillPool) {
        this.nodeSpillPool = nodeSpillPool;
        this.nodePool = nodePool;
        suspendedQuota = new MemoryPool(computeBytes(TOTAL_SUSPENDED_PERCENT));
        sessionQuota = new MemoryPool(computeBytes(TOTAL_SESSION_PERCENT));
        systemMemory = new RoleMemory(nodePool, nodeSpillPool);
    }

    /** Also applies the limit of the owner's group, which can have changed. */
    public RoleMemory getMemory(QueryOwner owner) {
        ResourceShare share = owner.share();
        if (share.equals(ResourceShare.SYSTEM)) {
            return systemMemory;
        }
        Group group = groups.computeIfAbsent(
                share.groupId(), _ -> new Group(nodePool.createUnlimitedChild(), new ConcurrentHashMap<>()));
        group.pool.setLimitBytes(computeBytes(owner.memoryPercent()));
        return group.roles.computeIfAbsent(
                share.roleId(),
                _ -> new RoleMemory(group.pool.createUnlimitedChild(true), nodeSpillPool.createUnlimitedChild(true)));
    }

    private long computeBytes(int percent) {
        return (long) (nodePool.getLimitBytes() * (percent / 100.0));
    }
}
