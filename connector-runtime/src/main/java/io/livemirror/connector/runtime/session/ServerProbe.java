package io.livemirror.connector.runtime.session;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Finds out whether this node can connect to a source's server, also after it has handed the leadership over for that reason. */
final class ServerProbe {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A restart of the server, which no other node could avoid, usually fails fewer probes. */
    private static final int CUT_OFF_FAILURE_COUNT = 2;

    private final SourceDatabase database;
    private final BooleanSupplier stopTest;
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private volatile boolean isCutOff;

    ServerProbe(SourceDatabase database, BooleanSupplier stopTest) {
        this.database = database;
        this.stopTest = stopTest;
    }

    boolean isCutOff() {
        return isCutOff;
    }

    /** Probes in the background until a connection succeeds. */
    void startProbing() {
        if (isProbing.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    for (int failureCount = 1; !stopTest.getAsBoolean() && !tryConnection(); failureCount++) {
                        isCutOff = failureCount >= CUT_OFF_FAILURE_COUNT;
                    }
                } finally {
                    isCutOff = false;
                    isProbing.set(false);
                }
            });
        }
    }

    private boolean tryConnection() {
        LockSupport.parkNanos(INTERVAL_NANOS);
        try {
            database.probeConnection();
            return true;
        } catch (SQLException | IOException _) {
            return false;
        }
    }
}
