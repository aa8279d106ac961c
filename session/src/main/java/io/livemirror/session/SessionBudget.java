package io.livemirror.session;

import io.livemirror.execution.memory.HeapGuard;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.PooledThreadBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The budget of a session's own thread, which plans statements, folds their constants and encodes their results. That thread
 * keeps its normal OS priority, so the sessions whose requests compute for long share an eighth of the cores.
 */
final class SessionBudget extends PooledThreadBudget {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long ACCOUNTING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long UNLIMITED_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int SHARED_CORE_COUNT =
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 8);

    private final SessionActivity activity;
    private final AtomicLong sharedCoresFreeNanos;
    private long accountedNanos = System.nanoTime();
    private long accountedCpuNanos;
    private long requestCpuNanos;

    SessionBudget(SqlService service, SessionActivity activity, MemoryPool pool) {
        super(pool);
        this.activity = activity;
        sharedCoresFreeNanos = service.sharedCoresFreeNanos;
    }

    void finishRequest() {
        restoreUsage(Usage.NONE);
        requestCpuNanos = 0;
    }

    @Override
    protected void throwIfCancelled() {
        activity.throwIfCancelled();
    }

    @Override
    protected void yieldIfDue() {
        long nowNanos = System.nanoTime();
        if (nowNanos - accountedNanos < ACCOUNTING_INTERVAL_NANOS) {
            return;
        }
        // A virtual thread has no CPU clock.
        long cpuNanos = Thread.currentThread().isVirtual() ? nowNanos : THREADS.getCurrentThreadCpuTime();
        // The bound keeps earlier requests and waits, in which nothing called this, from being counted.
        long usedNanos = Math.min(cpuNanos - accountedCpuNanos, 2 * ACCOUNTING_INTERVAL_NANOS);
        accountedCpuNanos = cpuNanos;
        requestCpuNanos += usedNanos;
        if (requestCpuNanos > UNLIMITED_CPU_NANOS) {
            long resumeNanos = sharedCoresFreeNanos.updateAndGet(
                    freeNanos -> Math.max(freeNanos, nowNanos - usedNanos) + usedNanos / SHARED_CORE_COUNT);
            LockSupport.parkNanos(resumeNanos - nowNanos);
            HeapGuard.SYSTEM.waitForFreeHeap(0);
        }
        accountedNanos = System.nanoTime();
    }
}
