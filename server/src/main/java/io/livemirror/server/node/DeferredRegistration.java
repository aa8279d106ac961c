package io.livemirror.server.node;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.cluster.identity.NodeIdentity;
import io.livemirror.cluster.identity.NodeRegistration;
import io.livemirror.cluster.identity.OfflineStart;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.ObjectStoreCheck;
import io.livemirror.objectstore.S3ObjectStore;
import io.livemirror.server.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers a node that has {@linkplain OfflineStart started} during an outage of S3, once that has ended. */
final class DeferredRegistration implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeferredRegistration.class);

    /** A store that is only slow passes the later check. */
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final ConfiguredStore configured;
    private final S3ObjectStore objectStore;
    private final OfflineStart start;
    private final CatalogService catalogs;
    private volatile @Nullable NodeRegistration registration;
    private volatile boolean isClosed;

    /** Completes the start with a registration that has not claimed its id yet. */
    interface Registrar {
        void registerNode(NodeRegistration registration) throws IOException;
    }

    private DeferredRegistration(
            ConfiguredStore configured, S3ObjectStore objectStore, OfflineStart start, CatalogService catalogs) {
        this.configured = configured;
        this.objectStore = objectStore;
        this.start = start;
        this.catalogs = catalogs;
    }

    /** Checks {@code objectStore}. Returns null if it works. If it is unavailable and the node is registered, suspends it. Throws otherwise. */
    static @Nullable DeferredRegistration checkStore(
            ConfiguredStore configured, ObjectStore objectStore, DataDirectory directory) throws IOException {
        Catalog known = CatalogService.readLocalCopy(directory.getCatalogFile());
        NodeConfig config = configured.config();
        if (known != null && objectStore instanceof S3ObjectStore s3) {
            OfflineStart start = new OfflineStart(new NodeIdentity(
                    config.node(), directory.assignDiskId(), directory.hasLog(), new ConfiguredStoreLocation(config)));
            if (start.isRegistered(known)) {
                directory.checkOwner(known.clusterId(), config.node().id());
                String outage = findOutage(s3);
                if (outage == null) {
                    return null;
                }
                LOGGER.warn("Starting from data_directory, because object_store is unavailable: {}", outage);
                s3.setSuspended(true);
                return new DeferredRegistration(
                        configured, s3, start, CatalogService.openLocalCopy(s3, directory.getCatalogFile(), known));
            }
        }
        ObjectStoreCheck.checkPutIfAbsent(objectStore);
        return null;
    }

    private static @Nullable String findOutage(ObjectStore objectStore) throws IOException {
        FutureTask<Boolean> check = new FutureTask<>(() -> {
            ObjectStoreCheck.checkPutIfAbsent(objectStore);
            return true;
        });
        Thread.ofVirtual().name("store-check").start(check);
        try {
            check.get(CHECK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            return null;
        } catch (TimeoutException _) {
            return "it has not answered within %d s".formatted(CHECK_TIMEOUT.toSeconds());
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof IOException failure)) {
                throw new IOException("cannot check object_store: " + e.getCause(), e);
            }
            if (S3ObjectStore.isPermanentFailure(failure)) {
                throw failure;
            }
            return failure.getMessage();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("the check of object_store was interrupted", e);
        }
    }

    CatalogService getCatalogs() {
        return catalogs;
    }

    void startWaiting(Registrar registrar, Consumer<Throwable> fatalErrorHandler) {
        catalogs.addListener(catalog -> {
            try {
                start.checkDisk(catalog);
            } catch (LivemirrorException e) {
                fatalErrorHandler.accept(e);
            }
        });
        Thread.ofPlatform().name("deferred-registration").daemon().start(() -> {
            while (!isClosed && !tryRegister(registrar, fatalErrorHandler)) {
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        });
    }

    /** Returns false if it must be repeated. */
    private boolean tryRegister(Registrar registrar, Consumer<Throwable> fatalErrorHandler) {
        try {
            NodeRegistration current = registration;
            if (current == null) {
                var _ = configured.runAction(store -> {
                    start.verifyStore(catalogs.getCatalog(), store);
                    ObjectStoreCheck.checkPutIfAbsent(store);
                    return true;
                });
                catalogs.markStoreVerified();
                objectStore.setSuspended(false);
                current = new NodeRegistration(catalogs, objectStore, start.identity());
                registration = current;
            }
            registrar.registerNode(current);
            LOGGER.info("object_store is available again, and this node has registered");
            return true;
        } catch (IOException | RuntimeException e) {
            if (e instanceof LivemirrorException error && error.getSqlState() == SqlState.CONFIG_FILE_ERROR) {
                fatalErrorHandler.accept(e);
                return true;
            }
            LOGGER.debug("Cannot register yet: {}", e.toString());
            return false;
        }
    }

    @Override
    public void close() {
        isClosed = true;
        NodeRegistration current = registration;
        if (current != null) {
            current.close();
        }
    }
}
