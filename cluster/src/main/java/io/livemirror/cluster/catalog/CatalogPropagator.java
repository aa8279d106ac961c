package io.livemirror.cluster.catalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.protocol.transport.Transport;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's catalog current: it runs the {@link CatalogExchange}, and polls the object store. */
public final class CatalogPropagator implements GatewayCatalogs, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogPropagator.class);
    private static final long POLL_INTERVAL_MILLIS = 1000;
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(1);

    private final CatalogService catalogs;
    // One thread can block on the object store, which must not delay a peer's catalog.
    private final ScheduledExecutorService executor = new ScheduledThreadPoolExecutor(
            2, Thread.ofPlatform().name("catalog-", 1).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    private final ReentrantLock confirmationLock = new ReentrantLock();
    private final AtomicLong startedReadCount = new AtomicLong();
    private @Nullable LivemirrorException readFailure;

    private CatalogPropagator(CatalogService catalogs) {
        this.catalogs = catalogs;
    }

    public static CatalogPropagator start(CatalogService catalogs, Transport transport) {
        CatalogPropagator propagator = new CatalogPropagator(catalogs);
        CatalogExchange exchange = new CatalogExchange(catalogs, transport, propagator.executor);
        catalogs.setAnnouncer(version -> exchange.announceVersion(version, ACKNOWLEDGEMENT_TIMEOUT));
        var _ = propagator.executor.scheduleWithFixedDelay(
                propagator::tryRefreshCatalog, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return propagator;
    }

    @Override
    public Catalog getCatalog() {
        return catalogs.getCatalog();
    }

    @Override
    public Catalog confirmCatalog() {
        LivemirrorException failure = tryRefreshCatalog();
        if (failure != null) {
            throw new LivemirrorException(failure.getSqlState(), failure.getMessage(), failure);
        }
        return getCatalog();
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    /** Returns the failure of a read that began after this call. Concurrent callers share that read. */
    private @Nullable LivemirrorException tryRefreshCatalog() {
        long earlierReadCount = startedReadCount.get();
        confirmationLock.lock();
        try {
            if (startedReadCount.compareAndSet(earlierReadCount, earlierReadCount + 1)) {
                catalogs.refresh();
                readFailure = null;
            }
            return readFailure;
        } catch (LivemirrorException e) {
            if (readFailure == null) {
                LOGGER.warn("Cannot refresh the catalog: {}", e.getMessage());
            }
            readFailure = e;
            return e;
        } finally {
            confirmationLock.unlock();
        }
    }
}
