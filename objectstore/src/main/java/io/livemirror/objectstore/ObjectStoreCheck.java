package io.livemirror.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.UUID;

/** The start-up check of an object store. Some S3-compatible servers silently ignore the condition of a put. */
public final class ObjectStoreCheck {
    private ObjectStoreCheck() {}

    /** Throws unless put-if-absent stores a new object and leaves an existing one unchanged. */
    public static void checkPutIfAbsent(ObjectStore store) throws IOException {
        String key = "checks/" + UUID.randomUUID();
        byte[] first = "first".getBytes(UTF_8);
        boolean isCorrect = store.putIfAbsent(key, MemorySegment.ofArray(first))
                && !store.putIfAbsent(key, MemorySegment.ofArray("second".getBytes(UTF_8)))
                && Arrays.equals(store.get(key), first);
        store.delete(key);
        if (!isCorrect) {
            throw new IOException(
                    "the object store overwrote an object in a conditional put (If-None-Match), so it cannot hold the catalog");
        }
    }
}
