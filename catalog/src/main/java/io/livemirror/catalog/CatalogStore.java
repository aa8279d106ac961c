package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.ByteBufferBackedOutputStream;
import io.livemirror.core.Checksums;
import io.livemirror.core.LargeJson;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes catalog versions: a 4-byte format version, the CRC-32C of the rest, and the catalog as JSON. Every
 * release reads this header first, and thereby refuses a newer store by its version, so the catalog has no envelope.
 *
 * <p>A replaced version is overwritten with a <em>tombstone</em>, which is only the header. It is not deleted, because a
 * stale node could then create it again. A tombstone also proves that a later version was written.
 */
public final class CatalogStore {
    /** The prefix of the one object that names the cluster of this store. */
    public static final String OWNER_PREFIX = "owner/";

    private static final Logger LOGGER = LoggerFactory.getLogger(CatalogStore.class);
    private static final int FORMAT_VERSION = 7;
    /** Catalogs that release 0.6.0 may have to read keep this version. It refuses unknown fields, so later ones are omitted while empty. */
    private static final int LEVEL_4_FORMAT_VERSION = 6;

    private static final int TOMBSTONE_FORMAT_VERSION = 3;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final String KEY_PREFIX = "catalog/";
    private static final Pattern KEY_PATTERN = Pattern.compile(KEY_PREFIX + "\\d{12}");
    private static final MemorySegment TOMBSTONE =
            MemorySegment.ofArray(writeHeader(TOMBSTONE_FORMAT_VERSION, new byte[HEADER_BYTES]));
    private static final ObjectMapper MAPPER = LargeJson.createBuilder()
            .visibility(PropertyAccessor.ALL, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .visibility(PropertyAccessor.CREATOR, Visibility.ANY)
            .build();

    private final ObjectStore objectStore;
    private volatile @Nullable VerifiedCatalog lastVerified;

    /** A catalog, and the digest of stored bytes that decode to it. */
    private record VerifiedCatalog(UUID digest, Catalog catalog) {}

    public CatalogStore(ObjectStore objectStore) {
        this.objectStore = objectStore;
    }

    public static byte[] encodeCatalog(Catalog catalog) throws IOException {
        // A large catalog fits the heap only a few times, so it is encoded into an array of its exact size.
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(measureCatalog(catalog)));
        MAPPER.writeValue(new ByteBufferBackedOutputStream(content.position(HEADER_BYTES)), catalog);
        return writeHeader(catalog.features().hasLevel5() ? FORMAT_VERSION : LEVEL_4_FORMAT_VERSION, content.array());
    }

    /** Returns the size of the encoded catalog. */
    public static long measureCatalog(Catalog catalog) {
        AtomicLong byteCount = new AtomicLong(HEADER_BYTES);
        try {
            MAPPER.writeValue(
                    new OutputStream() {
                        @Override
                        public void write(int value) {
                            byteCount.incrementAndGet();
                        }

                        @Override
                        public void write(byte[] bytes, int offset, int length) {
                            byteCount.addAndGet(length);
                        }
                    },
                    catalog);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return byteCount.get();
    }

    /** Throws {@link UnreadableFileException} unless {@code content} has the checksum and the format version of a catalog, and returns that version. */
    public static int verifyCatalog(byte[] content, String key) {
        ByteBuffer header = ByteBuffer.wrap(content);
        if (content.length <= HEADER_BYTES || header.getInt(Integer.BYTES) != computeChecksum(content)) {
            throw new UnreadableFileException(
                    SqlState.DATA_CORRUPTED, key, "the checksum of object %s is wrong".formatted(key));
        }
        int formatVersion = header.getInt(0);
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new UnreadableFileException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    key,
                    "object %s has format version %d, and this release reads versions 1 to %d"
                            .formatted(key, formatVersion, FORMAT_VERSION));
        }
        return formatVersion;
    }

    /** Decodes a version. {@code key} names {@code content} in errors. */
    public static Catalog decodeCatalog(byte[] content, String key) throws IOException {
        int formatVersion = verifyCatalog(content, key);
        int jsonBytes = content.length - HEADER_BYTES;
        return formatVersion < 3
                ? MAPPER.treeToValue(
                        CatalogMigration.convertOrigins(MAPPER.readTree(content, HEADER_BYTES, jsonBytes)),
                        Catalog.class)
                : MAPPER.readValue(content, HEADER_BYTES, jsonBytes, Catalog.class);
    }

    /** Returns false if another node has written this version. */
    public boolean create(Catalog catalog) throws IOException {
        return objectStore.putIfAbsent(formatKey(catalog.version()), MemorySegment.ofArray(encodeCatalog(catalog)));
    }

    /**
     * Deletes {@code created} and throws if the store lacks {@code base}, its predecessor, because a copy was put back before the put.
     * An outage passes, so that it does not fail a commit.
     */
    void checkPredecessor(Catalog base, Catalog created) {
        try {
            if (containsCatalog(base) || findCatalog(base.version()) == null) {
                return;
            }
        } catch (NoSuchFileException _) {
            // The store ends before base.
        } catch (IOException _) {
            return;
        }
        String key = formatKey(created.version());
        try {
            objectStore.delete(key);
        } catch (IOException e) {
            LOGGER.error("Delete object {}, which belongs to a discarded history: {}", key, e.toString());
        }
        throw new LivemirrorException(
                SqlState.CONFIG_FILE_ERROR,
                "object_store was put back and lacks catalog version %d, so nothing was changed"
                        .formatted(base.version()));
    }

    /** Marks the store as that of {@code clusterId}, which stays recognizable if every catalog object is lost. */
    void recordOwner(String clusterId) throws IOException {
        objectStore.putIfAbsent(OWNER_PREFIX + clusterId, TOMBSTONE);
        objectStore.requireMarker(OWNER_PREFIX + clusterId);
    }

    /** Returns 0 if there is no catalog. It ignores a version that {@link #checkPredecessor} will delete. */
    public long findNewestVersion() throws IOException {
        long[] versions = listNewestVersions();
        int index = versions.length - 1;
        if (index > 0 && versions[index - 1] + 1 < versions[index]) {
            Catalog previous = findCatalog(versions[index - 1]);
            if (previous != null && previous.version() == versions[index - 1] && !hasVersion(previous.version() + 1)) {
                return previous.version();
            }
        }
        return index < 0 ? 0 : versions[index];
    }

    /** Returns ascending versions that end with the store's last two. It skips pages, because every commit leaves an object. */
    private long[] listNewestVersions() throws IOException {
        List<Long> versions = new ArrayList<>();
        for (String startKey = ""; ; ) {
            ObjectStore.KeyPage page = objectStore.listPage(KEY_PREFIX, startKey);
            page.keys().stream()
                    .filter(KEY_PATTERN.asMatchPredicate())
                    .forEach(key -> versions.add(Long.parseLong(key.substring(KEY_PREFIX.length()))));
            if (!page.isTruncated()) {
                return versions.stream().mapToLong(Long::longValue).toArray();
            }
            startKey = page.keys().getLast();
            if (KEY_PATTERN.matcher(startKey).matches()) {
                long version = probeVersion(versions.getLast());
                if (version - 2 > versions.getLast() && hasVersion(version - 1)) {
                    startKey = formatKey(version - 2);
                }
            }
        }
    }

    /** Returns null if the newest version is missing or unreadable. It repairs nothing. */
    public @Nullable Catalog findNewestCatalog() throws IOException {
        while (true) {
            long version = findNewestVersion();
            Catalog catalog = version == 0 ? null : findCatalog(version);
            // Another node can have replaced that version by a tombstone since it was listed.
            if (catalog != null || findNewestVersion() == version) {
                return catalog;
            }
        }
    }

    /** Returns the newest catalog if it is newer than {@code version}. */
    @Nullable
    Catalog readNewerThan(long version) throws IOException {
        Catalog newest = null;
        for (long next = version + 1; ; next++) {
            try {
                Catalog stored = findCatalog(next);
                if (stored != null && newest != null && !hasSameHistory(newest, stored)) {
                    return newest;
                }
                newest = stored;
            } catch (NoSuchFileException e) {
                return newest;
            }
            if (newest == null) {
                Catalog probed = probeNewest(next);
                return probed != null ? probed : readNewest(null, false);
            }
        }
    }

    /** Reads the last of the consecutive versions from {@code storedVersion}. Returns null if it is a tombstone or unreadable. */
    private @Nullable Catalog probeNewest(long storedVersion) throws IOException {
        for (long version = probeVersion(storedVersion); ; version = probeVersion(version)) {
            Catalog catalog = findCatalog(version);
            if (catalog != null || !hasVersion(version + 1)) {
                return catalog;
            }
        }
    }

    /** Returns a stored version from {@code storedVersion} that has no successor, by an exponential search. */
    private long probeVersion(long storedVersion) throws IOException {
        long version = storedVersion;
        for (long step = 1; ; ) {
            if (hasVersion(version + step)) {
                version += step;
                step *= 2;
            } else if (step > 1) {
                step /= 2;
            } else {
                return version;
            }
        }
    }

    private boolean hasVersion(long version) throws IOException {
        try {
            var _ = objectStore.getRange(formatKey(version), 0, 1);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Returns whether the store has {@code catalog}, undamaged. */
    boolean containsCatalog(Catalog catalog) throws IOException {
        try {
            String key = formatKey(catalog.version());
            byte[] content = objectStore.get(key);
            // Decoding takes several times the size of a large catalog, and a node asks every few seconds.
            VerifiedCatalog candidate = new VerifiedCatalog(UUID.nameUUIDFromBytes(content), catalog);
            if (!candidate.equals(lastVerified) && !catalog.equals(decodeCatalog(content, key))) {
                return false;
            }
            lastVerified = candidate;
            return true;
        } catch (NoSuchFileException | LivemirrorException e) {
            return false;
        }
    }

    /**
     * Returns the newest catalog. If that is {@code known}, a node's own copy, and the store has lost or damaged it, this
     * stores it again. Throws {@link SqlState#DATA_CORRUPTED} if only another node's copy can repair the store.
     *
     * @param mayDropData whether {@code known} may replace an intact older version that has data which it lacks
     */
    Catalog readNewest(@Nullable Catalog known, boolean mayDropData) throws IOException {
        while (true) {
            long version = findNewestVersion();
            Catalog stored = version == 0 ? null : findCatalog(version);
            if (stored == null && known != null) {
                checkOwner(known);
            }
            if (stored != null && known != null) {
                checkSameHistory(known, stored);
            }
            if (stored != null && (known == null || version >= known.version() || stored.version() > known.version())) {
                return stored;
            }
            long neededVersion = stored == null && isTombstone(version) ? version + 1 : version;
            if (findNewestVersion() != version) {
                continue;
            }
            if (known == null || known.version() < neededVersion) {
                throw describeLoss(version, neededVersion);
            }
            if (stored != null && !mayDropData && new CatalogComparison(known, stored).dropsData()) {
                throw new LivemirrorException(
                        SqlState.CONFIG_FILE_ERROR,
                        ("object_store was put back to catalog version %d while this node ran, and this node's version %d drops"
                                        + " data that other nodes may have saved since. Restart this node")
                                .formatted(version, known.version()));
            }
            if (stored != null) {
                new ReplacedCatalogs(objectStore).saveCatalog(stored, known);
            }
            if (known.version() == version) {
                objectStore.put(formatKey(version), MemorySegment.ofArray(encodeCatalog(known)));
            } else if ((stored != null && !reserveSuccessor(stored, known)) || !create(known)) {
                continue;
            }
            LOGGER.warn("Repaired object {}, which was missing or damaged", formatKey(known.version()));
            writeTombstones(known.version());
            return known;
        }
    }

    /** Stores {@code known} under the number after {@code stored}, so that no concurrent edit of that can commit. */
    private boolean reserveSuccessor(Catalog stored, Catalog known) throws IOException {
        return stored.version() + 1 >= known.version()
                || objectStore.putIfAbsent(
                        formatKey(stored.version() + 1), MemorySegment.ofArray(encodeCatalog(known)));
    }

    /** Overwrites the versions before {@code newestVersion}, oldest first, so that a later call finishes a failed one. */
    void writeTombstones(long newestVersion) {
        try {
            long version = newestVersion - 1;
            while (version > 1 && !isTombstone(version - 1)) {
                version--;
            }
            for (; version > 0 && version < newestVersion; version++) {
                writeTombstone(version);
                if (!hasVersion(newestVersion)) {
                    // A copy was put back. In it, a last tombstone would prove a version that nobody can repair.
                    if (!hasVersion(version + 1)) {
                        objectStore.delete(formatKey(version));
                    }
                    return;
                }
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot erase the catalog versions before {}: {}", newestVersion, e.toString());
        }
    }

    public void writeTombstone(long version) throws IOException {
        objectStore.put(formatKey(version), TOMBSTONE);
    }

    /** Returns whether one of the two catalogs was derived from the other. */
    static boolean hasSameHistory(Catalog known, Catalog stored) {
        Catalog older = known.version() <= stored.version() ? known : stored;
        Catalog newer = known.version() <= stored.version() ? stored : known;
        String ancestorId = newer.identity().findVersionId(newer.version() - older.version());
        // A release before 0.3.0 recorded no id, and the next version of its copy has another incarnation.
        boolean isSameCluster = older.identity().findVersionId(0) == null
                ? older.clusterId().equals(newer.clusterId())
                : older.identity().incarnationId().equals(newer.identity().incarnationId());
        return ancestorId != null
                ? ancestorId.equals(older.identity().findVersionId(0))
                : isSameCluster
                        && older.nextId() <= newer.nextId()
                        && newer.identity().containsBranch(older.identity(), older.version());
    }

    /** Throws {@link SqlState#CONFIG_FILE_ERROR} unless one of the two catalogs was derived from the other. */
    public static void checkSameHistory(Catalog known, Catalog stored) {
        if (!hasSameHistory(known, stored)) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    ("data_directory has catalog version %d of cluster %s, and object_store has version %d of cluster %s,"
                                    + " which has another history. Correct object_store. If it is a copy that was put back, and"
                                    + " only nodes with an empty data_directory have started on it, stop and empty those, put the copy back"
                                    + " again, and start this node first")
                            .formatted(
                                    known.version(),
                                    known.identity().incarnationId(),
                                    stored.version(),
                                    stored.identity().incarnationId()));
        }
    }

    /** Keeps a node from repairing a store that is not its own, such as an empty mount point. */
    private void checkOwner(Catalog known) throws IOException {
        if (!objectStore.list(OWNER_PREFIX).contains(OWNER_PREFIX + known.clusterId())) {
            throw new IOException("object_store has no catalog of cluster %s, to which data_directory belongs"
                    .formatted(known.clusterId()));
        }
    }

    /** Returns null for a tombstone or an unreadable version. */
    private @Nullable Catalog findCatalog(long version) throws IOException {
        try {
            return readCatalog(version);
        } catch (LivemirrorException e) {
            return null;
        }
    }

    private Catalog readCatalog(long version) throws IOException {
        String key = formatKey(version);
        return decodeCatalog(objectStore.get(key), key);
    }

    private boolean isTombstone(long version) throws IOException {
        try {
            return TOMBSTONE.mismatch(MemorySegment.ofArray(objectStore.get(formatKey(version)))) < 0;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    private LivemirrorException describeLoss(long newestVersion, long neededVersion) throws IOException {
        try {
            var _ = readCatalog(newestVersion);
        } catch (LivemirrorException e) {
            if (!e.isCorruption()) {
                return e;
            }
        }
        return new LivemirrorException(
                SqlState.DATA_CORRUPTED,
                "object %s %s. A node that has this catalog version in its data_directory repairs it, so start the other nodes"
                        .formatted(
                                formatKey(neededVersion),
                                neededVersion == newestVersion ? "has a wrong checksum" : "is missing"));
    }

    private static byte[] writeHeader(int formatVersion, byte[] content) {
        return ByteBuffer.wrap(content)
                .putInt(formatVersion)
                .putInt(computeChecksum(content))
                .array();
    }

    private static int computeChecksum(byte[] content) {
        return Checksums.computeChecksum(content, HEADER_BYTES, content.length - HEADER_BYTES);
    }

    private static String formatKey(long version) {
        return KEY_PREFIX + "%012d".formatted(version);
    }
}
