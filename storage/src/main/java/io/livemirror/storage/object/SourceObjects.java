package io.livemirror.storage.object;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.PartialMapping;
import io.livemirror.objectstore.PartialMapping.Download;
import io.livemirror.storage.memory.Mapping;
import io.livemirror.storage.memory.Mapping.PartialMapper;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects of one source, under {@code sources/ID/}. All methods block and are thread-safe. */
public final class SourceObjects {
    private static final int MAX_PARALLEL_OPEN_COUNT = 8;

    private final ObjectStore objectStore;
    private final SpillDirectory spillDirectory;
    private final String prefix;
    private final ObjectReferences references;
    private final int sourceId;
    private final NavigableMap<ObjectName, String> damageByName = new ConcurrentSkipListMap<>();

    /** Opens one data file or index run. */
    public interface Opener<T> {
        T openObject(RangeObject object) throws IOException;
    }

    public SourceObjects(
            ObjectStore objectStore, SpillDirectory spillDirectory, ObjectReferences references, int sourceId) {
        this.references = references;
        this.sourceId = sourceId;
        this.objectStore = objectStore;
        this.spillDirectory = spillDirectory;
        prefix = ObjectName.formatPrefix(sourceId);
    }

    public String formatKey(ObjectName name) {
        return prefix + name;
    }

    /** Returns the name of the object with {@code key}, or null if that is not an object of this source. */
    public @Nullable ObjectName parseKey(String key) {
        return ObjectName.parseKey(sourceId, key);
    }

    /** Returns the error of each object that a read has found corrupt or missing. The caller removes what is repaired. */
    public NavigableMap<ObjectName, String> getDamageByName() {
        return damageByName;
    }

    public void recordDamage(UnreadableFileException error) {
        ObjectName name = parseKey(error.getFileName());
        if (name != null) {
            damageByName.put(name, error.getMessage());
        }
    }

    /** Keeps every object that has not been released from being deleted. */
    public ObjectReferences.Reference referenceAllObjects() {
        return references.referenceAllObjects(sourceId);
    }

    public ObjectOutput createOutput() {
        return spillDirectory.createOutput();
    }

    public ObjectName uploadObject(ObjectOutput output, UploadTerm term, ObjectName.Kind kind) throws IOException {
        ObjectName name = term.allocateName(kind);
        output.uploadTo(objectStore, formatKey(name));
        return name;
    }

    /** Maps an object and passes the mapping to {@code parser}, whose result owns it. */
    public <T> T openObject(ObjectName name, Function<Mapping, T> parser) throws IOException {
        return parseObject(name, arena -> PartialMapping.wrapComplete(objectStore.map(formatKey(name), arena)), parser);
    }

    /** Like {@link #openObject}, for a parser that loads each range before it reads it. */
    public <T> T openOnDemand(ObjectName name, Download download, Function<Mapping, T> parser) throws IOException {
        return parseObject(name, arena -> objectStore.mapOnDemand(formatKey(name), arena, download), parser);
    }

    /**
     * Opens {@code objects}, in parallel if the store is remote, and passes the results to {@code consumer} in order. After
     * a failure it still passes those that were opened, so that the caller can close them.
     */
    public <T> void openObjects(List<RangeObject> objects, Opener<T> opener, Consumer<T> consumer) throws IOException {
        if (!isRemote()) {
            for (RangeObject object : objects) {
                consumer.accept(opener.openObject(object));
            }
            return;
        }
        AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
        objects.stream()
                .gather(Gatherers.mapConcurrent(MAX_PARALLEL_OPEN_COUNT, object -> tryOpen(object, opener, failure)))
                .forEachOrdered(result -> result.ifPresent(consumer));
        switch (failure.get()) {
            case null -> {}
            case IOException e -> throw e;
            case Exception e -> throw (RuntimeException) e;
        }
    }

    private static <T> Optional<T> tryOpen(
            RangeObject object, Opener<T> opener, AtomicReference<@Nullable Exception> failure) {
        try {
            return failure.get() == null ? Optional.of(opener.openObject(object)) : Optional.empty();
        } catch (IOException | RuntimeException e) {
            failure.compareAndSet(null, e);
            return Optional.empty();
        }
    }

    /** Returns whether a mapped data file can still need its object. */
    public boolean isRemote() {
        return objectStore.isRemote();
    }

    /** A corruption error means that the object itself is corrupt, and not only a local copy of it. */
    private <T> T parseObject(ObjectName name, PartialMapper mapper, Function<Mapping, T> parser) throws IOException {
        try {
            return parseMapping(name, mapObject(name, mapper), parser);
        } catch (LivemirrorException e) {
            if (!isRemote()) {
                throw e;
            }
            return parseMapping(name, mapObject(name, mapper), parser);
        }
    }

    private Mapping mapObject(ObjectName name, PartialMapper mapper) throws IOException {
        ObjectReferences.Reference reference = references.tryReferenceObject(sourceId, name);
        if (reference == null) {
            throw createReleasedError(name);
        }
        try {
            Mapping mapping = Mapping.createPartial(mapper);
            mapping.setCloseAction(reference::close);
            return mapping;
        } catch (IOException | RuntimeException e) {
            reference.close();
            throw e;
        }
    }

    private NoSuchFileException createReleasedError(ObjectName name) {
        return new NoSuchFileException(formatKey(name), null, "a later checkpoint has replaced it");
    }

    private <T> T parseMapping(ObjectName name, Mapping mapping, Function<Mapping, T> parser) throws IOException {
        try {
            return parser.apply(mapping);
        } catch (LivemirrorException e) {
            mapping.close();
            objectStore.invalidate(formatKey(name));
            throw e;
        }
    }

    public byte[] readObject(ObjectName name) throws IOException {
        if (references.isReleased(sourceId, name)) {
            throw createReleasedError(name);
        }
        return objectStore.get(formatKey(name));
    }

    /** Overwrites an object with {@code content}, which must be what was first uploaded under its name. */
    public void restoreObject(ObjectName name, MemorySegment content) throws IOException {
        objectStore.put(formatKey(name), content);
    }

    /** Returns the names of the source's objects, oldest first. */
    public List<ObjectName> listObjects() throws IOException {
        return objectStore.list(prefix).stream()
                .flatMap(key -> Stream.ofNullable(parseKey(key)))
                .sorted()
                .toList();
    }

    public void deleteObject(ObjectName name) throws IOException {
        objectStore.delete(formatKey(name));
    }

    /** Frees this node's cached copy of an object. */
    public void discardCachedCopy(ObjectName name) throws IOException {
        objectStore.invalidate(formatKey(name));
    }

    /** Returns the objects that backups in progress hold. A hold has a line with its format version, and then a key per line. */
    public Set<ObjectName> listHeldObjects() throws IOException {
        Set<ObjectName> names = new HashSet<>();
        for (String holdKey : objectStore.list("holds/" + sourceId + "/")) {
            try {
                List<String> lines = new String(objectStore.get(holdKey), StandardCharsets.UTF_8)
                        .lines()
                        .toList();
                if (lines.isEmpty() || !lines.getFirst().equals("format_version=1")) {
                    throw new IOException(holdKey + " does not start with format_version=1");
                }
                lines.stream().flatMap(key -> Stream.ofNullable(parseKey(key))).forEach(names::add);
            } catch (NoSuchFileException _) {
                // The backup has ended since the listing.
            }
        }
        return names;
    }
}
