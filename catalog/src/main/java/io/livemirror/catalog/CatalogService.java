package io.livemirror.catalog;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.Disk;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A node's view of the catalog. Any node can update it; put-if-absent of the next version orders the updates. A node
 * syncs each version to its own disk before it acts on it, so its log never refers to a version that it cannot repair.
 */
public final class CatalogService {
    private final CatalogStore store;
    private final CatalogEnvironment environment;
    private final @Nullable Path localFile;
    private final ReentrantLock lock = new ReentrantLock();
    private final List<Consumer<Catalog>> listeners = new CopyOnWriteArrayList<>();
    private volatile Announcer announcer = (_, concurrentAction) -> concurrentAction.run();
    private volatile Predicate<VoterSet> voterSetFilter = _ -> true;
    private final Map<Integer, Long> peerProcessIds = new ConcurrentHashMap<>();
    private volatile Observation observation;
    /** This node's version when it last learned of a process's start, including its own. */
    private volatile long restartVersion;

    private volatile boolean isStoreUnverified;

    private volatile @Nullable LivemirrorException historyConflict;
    private volatile @Nullable UnsavedVersion unsavedVersion;

    /** A stored version that this node has read, and cannot adopt because of {@code error} on its own disk. */
    record UnsavedVersion(long version, Visibility visibility, LivemirrorException error) {}

    /**
     * A version that was in the object store after each of the processes {@code processIds} had started. It therefore
     * belongs to no history that a put-back before those starts has discarded.
     */
    record Observation(Catalog catalog, Set<Long> processIds) {}

    interface Announcer {
        /** Sends {@code version} to the peers, runs {@code concurrentAction}, and waits until the reachable ones have it. */
        void announceVersion(long version, Runnable concurrentAction);
    }

    /** Creates a service that keeps no local copy. */
    public CatalogService(ObjectStore objectStore) throws IOException {
        this(objectStore, null);
    }

    public CatalogService(ObjectStore objectStore, @Nullable Path localFile) throws IOException {
        this(objectStore, localFile, CatalogEnvironment.SYSTEM);
    }

    /** Loads the newest catalog from the object store or {@code localFile}, or creates the first if neither has one. */
    public CatalogService(ObjectStore objectStore, @Nullable Path localFile, CatalogEnvironment environment)
            throws IOException {
        this.environment = environment;
        store = new CatalogStore(objectStore);
        this.localFile = localFile;
        Catalog known = localFile == null ? null : readLocalCopy(environment.getDisk(), localFile);
        if (known == null && store.findNewestVersion() == 0) {
            // Another node may have created the catalog since it was listed, and always does so before other objects.
            if (!objectStore.list("sources/").isEmpty() && store.findNewestVersion() == 0) {
                throw new LivemirrorException(
                        SqlState.DATA_CORRUPTED,
                        "object_store has data files and no catalog. Start a node that has its data_directory, or finish `livemirror restore`");
            }
            store.create(Catalog.createInitial(UUID.randomUUID().toString()));
        }
        Catalog catalog = store.readNewest(known, true);
        observation = new Observation(catalog, Set.of());
        restartVersion = catalog.version();
        store.recordOwner(catalog.clusterId());
        writeLocalCopy(localFile, catalog);
    }

    private CatalogService(ObjectStore objectStore, Path localFile, Catalog known) {
        environment = CatalogEnvironment.SYSTEM;
        store = new CatalogStore(objectStore);
        this.localFile = localFile;
        observation = new Observation(known, Set.of());
        restartVersion = known.version();
        isStoreUnverified = true;
    }

    /** Starts from {@code known}, the content of {@code localFile}, without a request. The store must fail all until {@link #markStoreVerified}. */
    public static CatalogService openLocalCopy(ObjectStore objectStore, Path localFile, Catalog known) {
        return new CatalogService(objectStore, localFile, known);
    }

    public void markStoreVerified() {
        isStoreUnverified = false;
    }

    /** Returns whether only the peers can give this process a newer version, because it has started without the object store. */
    boolean isStoreUnverified() {
        return isStoreUnverified;
    }

    public CatalogEnvironment getEnvironment() {
        return environment;
    }

    /** Returns the newest version that this node knows. Never blocks. */
    public Catalog getCatalog() {
        return observation.catalog;
    }

    /** Reads any newer version from the object store, and returns the newest. */
    public Catalog refresh() {
        try {
            Set<Long> processIds = listPeerProcessIds();
            Catalog newer = store.readNewerThan(getCatalog().version());
            if (newer != null) {
                publish(new Observation(newer, processIds));
            } else if (hasNewPeerProcess()) {
                repairStore();
            }
            return getCatalog();
        } catch (IOException e) {
            throw createUnavailable(e);
        } catch (LivemirrorException e) {
            throw recordHistoryConflict(e);
        }
    }

    /**
     * Stores this node's version again if it is the newest, and the object store has lost or damaged it. Throws {@link
     * SqlState#CONFIG_FILE_ERROR} if the store has another history, or an older version with data that this one drops.
     */
    public void repairStore() {
        try {
            Set<Long> processIds = listPeerProcessIds();
            Catalog known = getCatalog();
            publish(new Observation(store.containsCatalog(known) ? known : store.readNewest(known, false), processIds));

        } catch (IOException e) {
            throw createUnavailable(e);
        } catch (LivemirrorException e) {
            throw recordHistoryConflict(e);
        }
    }

    /** Returns why this node's version is not part of the object store's history, once a read has shown that. Never blocks. */
    @Nullable
    LivemirrorException findHistoryConflict() {
        return historyConflict;
    }

    /** Returns the version that this node is known to lack, if its changes have at least {@code minVisibility}. Never blocks. */
    @Nullable
    UnsavedVersion findUnsavedVersion(Visibility minVisibility) {
        UnsavedVersion unsaved = unsavedVersion;
        return unsaved != null
                        && unsaved.version > getCatalog().version()
                        && unsaved.visibility.compareTo(minVisibility) >= 0
                ? unsaved
                : null;
    }

    private LivemirrorException recordHistoryConflict(LivemirrorException error) {
        if (error.getSqlState() == SqlState.CONFIG_FILE_ERROR) {
            historyConflict = error;
        }
        return error;
    }

    /**
     * Applies {@code edit} to the newest version and stores the result, again if another node wrote that version first.
     * The reachable nodes know the new version when this returns. The edit takes effect at most once, and after a failure
     * only if that is {@link SqlState#TRANSACTION_RESOLUTION_UNKNOWN}.
     */
    public Catalog update(Consumer<CatalogEditor> edit) {
        return update(edit, 0);
    }

    /** Returns a version after {@code version}, and commits an unchanged one if there is none. No edit of {@code version} can commit afterwards. */
    public Catalog fenceCommits(long version) {
        return update(_ -> {}, version + 1);
    }

    private Catalog update(Consumer<CatalogEditor> edit, long minVersion) {
        Catalog base;
        Catalog updated;
        lock.lock();
        try {
            Set<Long> processIds = listPeerProcessIds();
            repairStore();
            do {
                base = refresh();
                CatalogEditor editor = new CatalogEditor(base);
                edit.accept(editor);
                updated = base.version() >= minVersion && editor.getCatalog().equals(base)
                        ? base
                        : buildNextVersion(base, editor);
            } while (updated.version() > base.version() && !commitVersion(base, updated, processIds));
        } finally {
            lock.unlock();
        }
        long version = updated.version();
        announcer.announceVersion(version, version > base.version() ? () -> store.writeTombstones(version) : () -> {});
        return updated;
    }

    private Catalog buildNextVersion(Catalog base, CatalogEditor editor) {
        editor.updateIdentity(identity -> identity.withFormerVoterSets(
                identity.formerVoterSets().stream().filter(voterSetFilter).toList()));
        return editor.buildNextVersion(base.identity().getLastBranchVersion() <= restartVersion);
    }

    /** Makes each commit keep only the {@link ClusterIdentity#formerVoterSets} that match {@code filter}. */
    void setVoterSetFilter(Predicate<VoterSet> filter) {
        voterSetFilter = filter;
    }

    /** Calls {@code listener} now and with each newer version that this node loads, in order. It must not block. */
    public synchronized void addListener(Consumer<Catalog> listener) {
        listeners.add(listener);
        listener.accept(getCatalog());
    }

    void setAnnouncer(Announcer versionAnnouncer) {
        announcer = versionAnnouncer;
    }

    /** Returns whether a peer has started, possibly on a store that was put back, since this node's version was last in the store. */
    public boolean hasNewPeerProcess() {
        return !observation.processIds.containsAll(peerProcessIds.values());
    }

    Observation getObservation() {
        return observation;
    }

    /** Records that {@code processId} has started as {@code nodeId}, and returns whether it replaces another process. */
    boolean recordPeerProcess(int nodeId, long processId) {
        Long previousId = peerProcessIds.put(nodeId, processId);
        if (previousId == null || previousId != processId) {
            restartVersion = getCatalog().version();
        }
        return previousId != null && previousId != processId;
    }

    /** Adopts a stored version unless a newer one is known. It does not wait for calls to the object store. */
    synchronized void publish(Observation observed) {
        Catalog known = getCatalog();
        Catalog stored = observed.catalog;
        if (stored.version() < known.version()) {
            return;
        }
        CatalogStore.checkSameHistory(known, stored);
        if (stored.version() == known.version()) {
            observation = new Observation(known, observed.processIds);
            return;
        }
        try {
            writeLocalCopy(localFile, stored);
        } catch (LivemirrorException e) {
            UnsavedVersion previous = unsavedVersion;
            // A concurrent read can publish an older version later.
            if (previous == null || previous.version <= stored.version()) {
                unsavedVersion = new UnsavedVersion(stored.version(), Visibility.classifyChange(known, stored), e);
            }
            throw e;
        }
        Catalog shared = CatalogSharing.reuseObjects(known, stored);
        observation = new Observation(shared, observed.processIds);
        listeners.forEach(listener -> listener.accept(shared));
    }

    private Set<Long> listPeerProcessIds() {
        return Set.copyOf(peerProcessIds.values());
    }

    /** Stores and publishes {@code edited}. Returns false only if another edit is proved to have its version number. */
    private boolean commitVersion(Catalog base, Catalog edited, Set<Long> processIds) {
        try {
            IOException putFailure = null;
            try {
                if (store.create(edited)) {
                    store.checkPredecessor(base, edited);
                    publish(new Observation(edited, processIds));
                    return true;
                }
            } catch (IOException e) {
                putFailure = e;
            }
            // A put that failed, or whose retry was refused, may have been applied. Later versions record which id won.
            Catalog newest = refresh();
            String storedId = newest.version() < edited.version()
                    ? null
                    : newest.identity().findVersionId(newest.version() - edited.version());
            if (storedId == null) {
                throw putFailure != null
                        ? createUnavailable(putFailure)
                        : new LivemirrorException(
                                SqlState.IO_ERROR,
                                "catalog version %d does not record its id".formatted(newest.version()));
            }
            return storedId.equals(edited.identity().findVersionId(0));
        } catch (LivemirrorException e) {
            if (e.getSqlState() == SqlState.CONFIG_FILE_ERROR) {
                throw e;
            }
            throw new LivemirrorException(
                    SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                    "it is unknown whether the change was committed as catalog version %d, so check that before you repeat it: %s"
                            .formatted(edited.version(), e.getMessage()),
                    e);
        }
    }

    public static @Nullable Catalog readLocalCopy(Path file) throws IOException {
        return readLocalCopy(Disk.LOCAL, file);
    }

    /** Returns null if {@code file} is missing or damaged. */
    public static @Nullable Catalog readLocalCopy(Disk disk, Path file) throws IOException {
        try {
            return disk.exists(file) ? CatalogStore.decodeCatalog(disk.readFile(file), file.toString()) : null;
        } catch (LivemirrorException e) {
            LoggerFactory.getLogger(CatalogService.class).warn("Ignoring the local catalog: {}", e.getMessage());
            return null;
        }
    }

    private void writeLocalCopy(@Nullable Path file, Catalog catalog) {
        try {
            if (file != null) {
                environment.getDisk().replaceFile(file, CatalogStore.encodeCatalog(catalog));
            }
        } catch (IOException e) {
            throw new LivemirrorException(SqlState.IO_ERROR, "cannot write %s: %s".formatted(file, e), e);
        }
    }

    private static LivemirrorException createUnavailable(IOException cause) {
        return new LivemirrorException(
                SqlState.IO_ERROR, "the catalog in the object store is unavailable: " + cause, cause);
    }
}
