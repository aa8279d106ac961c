package io.livemirror.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and writes catalog versions: a 4-byte format version, the CRC-32C of the rest, and the catalog as JSON. */
final class CatalogStore {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final String KEY_PREFIX = "catalog/";
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .visibility(PropertyAccessor.ALL, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .visibility(PropertyAccessor.CREATOR, Visibility.ANY)
            .build();

    private final ObjectStore objectStore;

    CatalogStore(ObjectStore objectStore) {
        this.objectStore = objectStore;
    }

    /** Returns 0 if there is no catalog. */
    long findNewestVersion() throws IOException {
        List<String> keys = objectStore.list(KEY_PREFIX);
        return keys.isEmpty() ? 0 : Long.parseLong(keys.getLast().substring(KEY_PREFIX.length()));
    }

    /** Returns the newest catalog if it is newer than {@code version}. */
    @Nullable
    Catalog readNewerThan(long version) throws IOException {
        Catalog newest = null;
        try {
            for (long next = version + 1; ; next++) {
                newest = read(next);
            }
        } catch (NoSuchFileException e) {
            return newest;
        }
    }

    Catalog read(long version) throws IOException {
        String key = formatKey(version);
        return decodeCatalog(objectStore.get(key), key);
    }

    /** Decodes a version. {@code key} names {@code content} in errors. */
    static Catalog decodeCatalog(byte[] content, String key) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(content);
        if (content.length < HEADER_BYTES || header.getInt(Integer.BYTES) != computeChecksum(content)) {
            throw new LivemirrorException(SqlState.DATA_CORRUPTED, "the checksum of object %s is wrong".formatted(key));
        }
        if (header.getInt(0) != FORMAT_VERSION) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "object %s has format version %d, and this release reads version %d"
                            .formatted(key, header.getInt(0), FORMAT_VERSION));
        }
        return MAPPER.readValue(content, HEADER_BYTES, content.length - HEADER_BYTES, Catalog.class);
    }

    /** Returns false if another node has written this version. */
    boolean create(Catalog catalog) throws IOException {
        return objectStore.putIfAbsent(formatKey(catalog.version()), MemorySegment.ofArray(encodeCatalog(catalog)));
    }

    static byte[] encodeCatalog(Catalog catalog) throws IOException {
        byte[] json = MAPPER.writeValueAsBytes(catalog);
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + json.length)
                .putInt(0, FORMAT_VERSION)
                .put(HEADER_BYTES, json);
        content.putInt(Integer.BYTES, computeChecksum(content.array()));
        return content.array();
    }

    private static int computeChecksum(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, HEADER_BYTES, content.length - HEADER_BYTES);
        return (int) checksum.getValue();
    }

    private static String formatKey(long version) {
        return KEY_PREFIX + "%012d".formatted(version);
    }
}
