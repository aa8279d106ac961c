package io.livemirror.connector.spi;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases the subscription and erases the URL's key after a source was dropped, finished or given another URL.
 *
 * <p>A session stores the object {@code cleanup/NODE_ID-ID} before it commits such a change, and deletes it after the
 * cleanup. If the commit's outcome is unknown or the node stops, a node finds the object and compares it with the catalog.
 * Thread-safe.
 */
public final class SourceCleanup {
    /** A node completes another node's record only after this many passes, because that node's session may still run. */
    static final int TAKEOVER_PASS_COUNT = 60;

    private static final Logger LOGGER = LoggerFactory.getLogger(SourceCleanup.class);
    private static final String KEY_PREFIX = "cleanup/";

    /** The sources that the commit of {@code catalogVersion} changes, as they were before it. */
    private record CleanupRecord(long catalogVersion, List<PreviousSource> sources) {}

    private record PreviousSource(int id, String name, boolean finished, SourceOrigin origin) {
        boolean losesUrl(Catalog catalog) {
            SourceOrigin current = findOrigin(catalog);
            return current == null || !UrlCipher.isSameUrl(origin.connectionUrl(), current.connectionUrl());
        }

        boolean losesSubscription(Catalog catalog) {
            SourceOrigin current = findOrigin(catalog);
            return current == null
                    || (!finished
                            && Objects.requireNonNull(catalog.sources().get(id)).finished())
                    // After CONNECTION ... RELOAD, no follower connects to the database of the old subscription.
                    || (losesUrl(catalog) && current.generation() != origin.generation());
        }

        private @Nullable SourceOrigin findOrigin(Catalog catalog) {
            SourceDefinition source = catalog.sources().get(id);
            return source == null ? null : source.origin();
        }
    }

    /** Removes a subscription; see {@link SourceConnector#releaseSource}. */
    interface SubscriptionReleaser {
        void releaseSource(int sourceId, String sourceName, SourceOrigin origin);
    }

    private final String localKeyPrefix;
    private final CatalogService catalogs;
    private final ObjectStore objectStore;
    private final UrlCipher cipher;
    private final SubscriptionReleaser releaser;
    private final Set<String> sessionKeys = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> passCounts = new HashMap<>();
    private final AtomicBoolean isPassDue = new AtomicBoolean();

    SourceCleanup(
            int nodeId,
            CatalogService catalogs,
            ObjectStore objectStore,
            UrlCipher cipher,
            SubscriptionReleaser releaser) {
        localKeyPrefix = KEY_PREFIX + nodeId + "-";
        this.catalogs = catalogs;
        this.objectStore = objectStore;
        this.cipher = cipher;
        this.releaser = releaser;
        catalogs.addListener(_ -> isPassDue.set(true));
    }

    public Commit beginCommit() {
        return new Commit();
    }

    /** The cleanup of one session's commit. What is incomplete when it is closed is left to {@link #runPass}. */
    public final class Commit implements AutoCloseable {
        private final Map<String, CleanupRecord> records = new LinkedHashMap<>();

        /** Must precede each attempt to store {@code edited} as the version after {@code base}. */
        public void recordChanges(Catalog base, Catalog edited) {
            List<PreviousSource> sources = base.sources().values().stream()
                    .flatMap(source -> Stream.ofNullable(source.origin())
                            .map(origin -> new PreviousSource(source.id(), source.name(), source.finished(), origin)))
                    .filter(source -> source.losesUrl(edited) || source.losesSubscription(edited))
                    .toList();
            if (sources.isEmpty()) {
                return;
            }
            String key = localKeyPrefix + UUID.randomUUID();
            CleanupRecord record = new CleanupRecord(base.version() + 1, sources);
            sessionKeys.add(key);
            records.put(key, record);
            try {
                objectStore.putIfAbsent(key, MemorySegment.ofArray(ObjectEnvelope.encodeJson(record)));
            } catch (IOException e) {
                throw new LivemirrorException(SqlState.IO_ERROR, "cannot write object %s: %s".formatted(key, e), e);
            }
        }

        /** Completes the changes, which {@code committed} has. A failure is only a warning. */
        public void completeChanges(Catalog committed, Consumer<String> warnings) {
            records.forEach((key, record) -> {
                try {
                    if (record.catalogVersion() == committed.version()) {
                        completeRecord(record, committed, warnings);
                    }
                    objectStore.delete(key);
                } catch (IOException | LivemirrorException e) {
                    warnings.accept(
                            "the source's cleanup continues once the object store is available: " + e.getMessage());
                }
            });
        }

        @Override
        public void close() {
            if (sessionKeys.removeAll(records.keySet())) {
                isPassDue.set(true);
            }
        }
    }

    /** Completes the records that no session does. It makes no request unless the catalog has changed or one remains. */
    synchronized void runPass() {
        if (!isPassDue.getAndSet(false)) {
            return;
        }
        try {
            List<String> keys = objectStore.list(KEY_PREFIX);
            passCounts.keySet().retainAll(keys);
            keys.forEach(this::resumeRecord);
        } catch (IOException e) {
            LOGGER.debug("Cannot list {}: {}", KEY_PREFIX, e.toString());
            isPassDue.set(true);
        }
    }

    private void resumeRecord(String key) {
        int passCount = passCounts.merge(key, 1, Integer::sum);
        if (sessionKeys.contains(key) || (!key.startsWith(localKeyPrefix) && passCount <= TAKEOVER_PASS_COUNT)) {
            isPassDue.set(true);
            return;
        }
        try {
            CleanupRecord record = ObjectEnvelope.decodeJson(objectStore.get(key), CleanupRecord.class, key);
            Catalog catalog = catalogs.getCatalog();
            // Until that version exists, a delayed put can still commit the change.
            if (catalog.version() >= record.catalogVersion()) {
                completeRecord(record, catalog, LOGGER::warn);
                objectStore.delete(key);
            }
        } catch (NoSuchFileException _) {
            // Another thread or node has completed it.
        } catch (UnreadableFileException e) {
            LOGGER.warn("Cannot complete the cleanup of a source: {}", e.getMessage());
        } catch (IOException | RuntimeException e) {
            LOGGER.debug("Cannot complete {} yet: {}", key, e.toString());
            isPassDue.set(true);
        }
    }

    /** Throws if the object store fails. An unreachable database causes a warning with the command for its operator. */
    private void completeRecord(CleanupRecord record, Catalog catalog, Consumer<String> warnings) {
        for (PreviousSource source : record.sources()) {
            try {
                if (source.losesSubscription(catalog)) {
                    releaser.releaseSource(source.id(), source.name(), source.origin());
                }
            } catch (LivemirrorException e) {
                if (e.getSqlState() == SqlState.IO_ERROR) {
                    throw e;
                }
                warnings.accept(e.getMessage());
            }
            if (source.losesUrl(catalog)) {
                cipher.eraseUrl(source.origin().connectionUrl());
            }
        }
    }
}
