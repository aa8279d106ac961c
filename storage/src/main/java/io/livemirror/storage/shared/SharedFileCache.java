package io.livemirror.storage.shared;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps recently read files open, so that their blocks stay in the buffer pool. Thread-safe. */
public final class SharedFileCache<K> {
    private final long maxWeight;
    private final ToLongFunction<SharedFile> weigher;
    /** In order of last use. It holds one reference to each file. */
    private final LinkedHashMap<K, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    private long totalWeight;

    private static final class Entry {
        final SharedFile file;
        final long weight;
        boolean isUsed = true;

        Entry(SharedFile file, long weight) {
            this.file = file;
            this.weight = weight;
        }
    }

    public SharedFileCache(long maxWeight, ToLongFunction<SharedFile> weigher) {
        this.maxWeight = maxWeight;
        this.weigher = weigher;
    }

    public synchronized boolean containsFile(K key) {
        return entries.containsKey(key);
    }

    /** Returns the file with a new reference, or null if it is not open. */
    public synchronized @Nullable SharedFile tryAcquireFile(K key) {
        Entry entry = entries.get(key);
        if (entry == null || !entry.file.tryAddReference()) {
            return null;
        }
        entry.isUsed = true;
        return entry.file;
    }

    /** Returns the file with a new reference. {@code opener} runs without a lock. */
    public SharedFile acquireFile(K key, Supplier<SharedFile> opener) {
        SharedFile cached = tryAcquireFile(key);
        return cached != null ? cached : addFile(key, opener.get());
    }

    public synchronized List<K> listKeys() {
        return List.copyOf(entries.keySet());
    }

    /** Closes a file once its readers have ended. */
    public synchronized void removeFile(K key) {
        Entry entry = entries.remove(key);
        if (entry != null) {
            totalWeight -= entry.weight;
            entry.file.releaseReference();
        }
    }

    /** Removes the files that have not been acquired since the previous call. */
    public synchronized void removeUnusedFiles() {
        List<K> unusedKeys = new ArrayList<>();
        entries.forEach((key, entry) -> {
            if (!entry.isUsed) {
                unusedKeys.add(key);
            }
            entry.isUsed = false;
        });
        unusedKeys.forEach(this::removeFile);
    }

    private synchronized SharedFile addFile(K key, SharedFile opened) {
        if (entries.containsKey(key)) {
            opened.releaseReference();
        } else {
            Entry entry = new Entry(opened, weigher.applyAsLong(opened));
            totalWeight += entry.weight;
            while (totalWeight > maxWeight && !entries.isEmpty()) {
                removeFile(entries.firstEntry().getKey());
            }
            entries.put(key, entry);
        }
        return Objects.requireNonNull(tryAcquireFile(key));
    }
}
