package io.livemirror.catalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.protocol.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's catalog current: it runs the {@link CatalogExchange}, and polls the object store. A read of the store
 * <em>confirms</em> the catalog as of its start. While the store is unavailable, the versions of a majority of the nodes do.
 */
public final class CatalogPropagator implements GatewayCatalogs, CatalogExchange.StoreReader, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogPropagator.class);
    private static final long POLL_INTERVAL_MILLIS = 1000;
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration STORE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);
    private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** How long a confirmation lets a node apply the rights in its catalog. A revocation waits that long for a silent node. */
    private static final Duration RIGHTS_LEASE = Duration.ofSeconds(3);

    /** After a longer interval without a read, a copy of the store may have been put back. It is below {@link #RIGHTS_LEASE}. */
    private static final Duration MAX_UNVERIFIED_INTERVAL = Duration.ofSeconds(2);

    private final CatalogService catalogs;
    private final CatalogExchange exchange;
    private final VoterHistory voters;
    private final CatalogEnvironment environment;
    private final ScheduledExecutorService executor;
    /** No node applies a right that this version lacks. */
    private final AtomicLong enforcedVersion = new AtomicLong();

    private volatile boolean isReading;
    private volatile long readStartNanos;
    private volatile long storeConfirmedNanos;
    private volatile @Nullable LivemirrorException readFailure;
    /** The last version that is {@link Visibility#LEASED}. */
    private volatile long revocationVersion;

    /** The last version that is {@link Visibility#CONFIRMED}. */
    private volatile long confirmableVersion;

    private volatile StoreReaderProbe storeReaderProbe = (_, _) -> Set.of();
    private volatile long listenedVersion;
    /** No table was changed and no source created between this version and {@code listenedVersion}. */
    private volatile long tablesVersion;

    private Catalog previousCatalog;
    private boolean isReadRequested;

    public interface StoreReaderProbe {
        /** Returns those of {@code nodeIds} that report through the object store that they have loaded {@code version}. */
        Set<Integer> listReaderIds(Set<Integer> nodeIds, long version);
    }

    private CatalogPropagator(CatalogService catalogs, Transport transport) {
        this.catalogs = catalogs;
        environment = catalogs.getEnvironment();
        // One thread can block on the object store, which must not delay a peer's catalog.
        executor = environment.createExecutor("catalog", 2);
        readStartNanos = environment.getMonotonicNanos();
        storeConfirmedNanos = readStartNanos - RIGHTS_LEASE.toNanos();
        exchange = new CatalogExchange(catalogs, transport, executor, this);
        previousCatalog = catalogs.getCatalog();
        voters = new VoterHistory(exchange, previousCatalog);
        tablesVersion = previousCatalog.definitionVersion();
    }

    public static CatalogPropagator start(CatalogService catalogs, Transport transport) {
        CatalogPropagator propagator = new CatalogPropagator(catalogs, transport);
        catalogs.addListener(propagator.voters::recordCatalog);
        catalogs.addListener(propagator::recordVisibility);
        catalogs.setVoterSetFilter(propagator.voters::mayHaveOutdatedMajority);
        catalogs.setAnnouncer(propagator::announceVersion);
        propagator.exchange.announceProcess();
        var _ = propagator.executor.scheduleWithFixedDelay(
                propagator::requestConfirmation, POLL_INTERVAL_MILLIS, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return propagator;
    }

    @Override
    public Catalog getCatalog() {
        return catalogs.getCatalog();
    }

    @Override
    public Catalog confirmCatalog() {
        requireConfirmation(Visibility.CONFIRMED);
        return getCatalog();
    }

    /** Returns once this node knows every completed revocation and put-back. The calling statement can be cancelled. */
    public void confirmRights() {
        requireConfirmation(Visibility.LEASED);
    }

    /** Returns whether this node cannot adopt the stored catalog and therefore refuses logins. Only such a node waits, up to {@code timeout}. */
    public boolean isOutdated(Duration timeout) {
        return (catalogs.findUnsavedVersion(Visibility.EVENTUAL) != null || catalogs.findHistoryConflict() != null)
                && !tryConfirmRights(timeout);
    }

    /** Like {@link #confirmRights}, but returns false after {@code timeout}. */
    public boolean tryConfirmRights(Duration timeout) {
        return waitForConfirmation(Visibility.LEASED, timeout);
    }

    /**
     * Returns whether a majority has the tables and sources of {@code catalog} within {@code timeout}. Otherwise a cluster that starts on an
     * older copy of the object store could give their ids and versions to others.
     */
    public boolean waitForReplicatedTables(Catalog catalog, Duration timeout) {
        long deadlineNanos = environment.getMonotonicNanos() + timeout.toNanos();
        while (!checkReplication(catalog)) {
            if (environment.getMonotonicNanos() - deadlineNanos > 0) {
                return false;
            }
            environment.parkNanos(MAX_CHECK_INTERVAL_NANOS);
        }
        return true;
    }

    /** Returns a version since which {@code catalog} has changed no table and added no source. */
    public long getTablesVersion(Catalog catalog) {
        // The listener runs after a catalog becomes visible.
        return catalog.version() > listenedVersion ? catalog.version() : Math.min(catalog.version(), tablesVersion);
    }

    /** Asks the peers for their versions if the result is false. */
    private boolean checkReplication(Catalog catalog) {
        long version = getTablesVersion(catalog);
        if (Majorities.formsMajority(exchange.listHolderIds(version), catalog)) {
            return true;
        }
        exchange.requestVersions();
        return false;
    }

    public void setStoreReaderProbe(StoreReaderProbe probe) {
        storeReaderProbe = probe;
    }

    /**
     * Returns once no node can answer without the versions after {@code baseVersion} up to {@code version}, or fails with {@link
     * SqlState#TRANSACTION_RESOLUTION_UNKNOWN}.
     */
    public void requireVisibility(long baseVersion, long version) {
        requireVisibility(baseVersion, version, CONFIRMATION_TIMEOUT);
    }

    void requireVisibility(long baseVersion, long version, Duration timeout) {
        requireRevocations(baseVersion, timeout);
        long requiredVersion = Math.min(version, confirmableVersion);
        if (requiredVersion > baseVersion) {
            requireCurrentMajorities(requiredVersion, timeout);
        }
    }

    /** Returns once no node can apply a right or a definition that a version after {@code baseVersion} has removed. */
    public void requireRevocations(long baseVersion) {
        requireRevocations(baseVersion, CONFIRMATION_TIMEOUT);
    }

    void requireRevocations(long baseVersion, Duration timeout) {
        long version = revocationVersion;
        if (version <= Math.max(baseVersion, enforcedVersion.get())) {
            return;
        }
        Set<Integer> readerIds = requireCurrentMajorities(version, timeout);
        if (!readerIds.containsAll(
                exchange.listOutdatedNodeIds(getCatalog().nodes().keySet(), version))) {
            // Until now, the others could renew these nodes' leases.
            exchange.requestVersions();
            exchange.waitForAllNodes(version, RIGHTS_LEASE);
        }
        enforcedVersion.accumulateAndGet(version, Math::max);
    }

    /**
     * Nodes without the object store confirm each other's catalog, so those that lack a version must be no majority.
     * Returns the silent nodes that have read the version from the store.
     */
    private Set<Integer> requireCurrentMajorities(long version, Duration timeout) {
        long deadlineNanos = environment.getMonotonicNanos() + timeout.toNanos();
        Set<Integer> readerIds = new HashSet<>();
        Set<Integer> nodeIds = voters.listOutdatedMajorityIds(version, readerIds);
        while (!nodeIds.isEmpty()) {
            if (environment.getMonotonicNanos() - deadlineNanos > 0) {
                throw new LivemirrorException(
                        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                        ("the change is stored, but it is unknown whether it applies on nodes %s. If they are running, they keep"
                                        + " the old rows, definitions and rights until they reach this node or the object store, and can write to their disks. A stopped node applies it when it starts."
                                        + " For one that is gone for good, run `livemirror admin replace-node`")
                                .formatted(nodeIds));
            }
            exchange.requestVersions();
            environment.parkNanos(MAX_CHECK_INTERVAL_NANOS);
            nodeIds = voters.listOutdatedMajorityIds(version, readerIds);
            if (!nodeIds.isEmpty()) {
                readerIds.addAll(storeReaderProbe.listReaderIds(nodeIds, version));
                nodeIds = voters.listOutdatedMajorityIds(version, readerIds);
            }
        }
        return readerIds;
    }

    /** Like {@link #confirmCatalog}, but returns the known version after {@code timeout}. */
    public Catalog tryConfirmCatalog(Duration timeout) {
        waitForConfirmation(Visibility.CONFIRMED, timeout);
        return getCatalog();
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private void recordVisibility(Catalog catalog) {
        switch (Visibility.classifyChange(previousCatalog, catalog)) {
            case LEASED -> revocationVersion = catalog.version();
            case CONFIRMED -> confirmableVersion = catalog.version();
            case EVENTUAL -> {}
        }
        recordTablesVersion(catalog);
        previousCatalog = catalog;
    }

    private void recordTablesVersion(Catalog catalog) {
        if (!catalog.tables().equals(previousCatalog.tables())
                || !previousCatalog
                        .sources()
                        .keySet()
                        .containsAll(catalog.sources().keySet())) {
            tablesVersion = catalog.version();
        }
        listenedVersion = catalog.version();
    }

    private void announceVersion(long version, Runnable concurrentAction) {
        exchange.announceVersion(version, concurrentAction, ACKNOWLEDGEMENT_TIMEOUT);
        if (revocationVersion >= version && enforcedVersion.get() < version) {
            boolean canRenewLeases =
                    !voters.listOutdatedMajorityIds(version, Set.of()).isEmpty();
            exchange.waitForAllNodes(version, RIGHTS_LEASE);
            if (!canRenewLeases) {
                enforcedVersion.accumulateAndGet(version, Math::max);
            }
        }
    }

    private void requireConfirmation(Visibility visibility) {
        if (!waitForConfirmation(visibility, CONFIRMATION_TIMEOUT)) {
            LivemirrorException conflict = catalogs.findHistoryConflict();
            if (conflict != null) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "this node's definitions have been discarded; connect to another node (" + conflict.getMessage()
                                + ")",
                        conflict);
            }
            CatalogService.UnsavedVersion unsaved = catalogs.findUnsavedVersion(visibility);
            if (unsaved != null) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "this node cannot save catalog version %d, so it would answer without that change; free its data_directory, or connect to another node (%s)"
                                .formatted(unsaved.version(), unsaved.error().getMessage()),
                        unsaved.error());
            }
            LivemirrorException failure = readFailure;
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "this node cannot confirm its definitions and rights, because it reaches neither the object store nor a majority of the nodes; connect to another node"
                            + (failure == null ? "" : " (" + failure.getMessage() + ")"),
                    failure);
        }
    }

    /** Waits until this node has every completed change with at least {@code visibility}. */
    private boolean waitForConfirmation(Visibility visibility, Duration timeout) {
        long startNanos = environment.getMonotonicNanos();
        long sinceNanos = startNanos - (visibility == Visibility.LEASED ? RIGHTS_LEASE.toNanos() : 0);
        while (!isConfirmed(sinceNanos) || catalogs.findUnsavedVersion(visibility) != null) {
            long elapsedNanos = environment.getMonotonicNanos() - startNanos;
            if (elapsedNanos > timeout.toNanos() || catalogs.findHistoryConflict() != null) {
                return false;
            }
            // After a failure the poll retries the store, so that waiting statements do not flood it.
            if (readFailure == null) {
                startRead();
            }
            if (isStoreUnavailable()) {
                exchange.requestVersions();
            }
            environment.parkNanos(Math.min(elapsedNanos / 4, MAX_CHECK_INTERVAL_NANOS));
            ThreadBudget.checkCancellation();
        }
        return catalogs.findHistoryConflict() == null;
    }

    private boolean isConfirmed(long sinceNanos) {
        return storeConfirmedNanos - sinceNanos >= 0
                || (isStoreUnavailable() && exchange.isConfirmedByMajority(sinceNanos));
    }

    @Override
    public synchronized void requestRead() {
        // A running read can have missed the version.
        isReadRequested = isReading;
        startRead();
    }

    @Override
    public boolean isStoreUnavailable() {
        return readFailure != null
                || (isReading && environment.getMonotonicNanos() - readStartNanos > STORE_TIMEOUT.toNanos());
    }

    private void requestConfirmation() {
        exchange.announceProcess();
        // The answer may be needed when the peers are no longer reachable.
        checkReplication(getCatalog());
        startRead();
        if (voters.pruneFormerSets() || isStoreUnavailable()) {
            exchange.requestVersions();
        }
    }

    private synchronized void startRead() {
        if (!isReading) {
            readStartNanos = environment.getMonotonicNanos();
            isReading = true;
            executor.execute(this::readStore);
        }
    }

    private void readStore() {
        try {
            // The absence of a next version does not show that the store still has this node's history.
            if (readStartNanos - storeConfirmedNanos > MAX_UNVERIFIED_INTERVAL.toNanos()) {
                catalogs.repairStore();
            }
            catalogs.refresh();
            storeConfirmedNanos = readStartNanos;
            readFailure = null;
        } catch (LivemirrorException e) {
            if (readFailure == null) {
                LOGGER.warn("Cannot refresh the catalog: {}", e.getMessage());
            }
            readFailure = e;
        } finally {
            finishRead();
        }
    }

    private synchronized void finishRead() {
        isReading = false;
        if (isReadRequested && readFailure == null) {
            requestRead();
        }
    }
}
