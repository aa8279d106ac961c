package io.livemirror.storage.object;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.PartialMapping;
import io.livemirror.objectstore.PartialMapping.Download;
import io.livemirror.storage.memory.Mapping;
import io.livemirror.storage.memory.Mapping.PartialMapper;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects of one source, under {@code sources/ID/}. All methods block and are thread-safe. */
public final class SourceObjects {
    private static final int MAX_PARALLEL_OPEN_COUNT = 8;

    private final ObjectStore objectStore;
    private final SpillDirectory spillDirectory;
    private final String prefix;

    /** Opens one data file or index run. */
    public interface Opener<T> {
        T openObject(RangeObject object) throws IOException;
    }

    public SourceObjects(ObjectStore objectStore, SpillDirectory spillDirectory, int sourceId) {
        this.objectStore = objectStore;
        this.spillDirectory = spillDirectory;
        prefix = "sources/" + sourceId + "/";
    }

    public String formatKey(ObjectName name) {
        return prefix + name;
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
            return parseMapping(name, Mapping.createPartial(mapper), parser);
        } catch (LivemirrorException e) {
            if (!isRemote()) {
                throw e;
            }
            return parseMapping(name, Mapping.createPartial(mapper), parser);
        }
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
        return objectStore.get(formatKey(name));
    }

    /** Overwrites an object with {@code content}, which must be what was first uploaded under its name. */
    public void restoreObject(ObjectName name, MemorySegment content) throws IOException {
        objectStore.put(formatKey(name), content);
    }

    /** Returns the names of the source's objects, oldest first. */
    public List<ObjectName> listObjects() throws IOException {
        return objectStore.list(prefix).stream()
                .flatMap(key -> Stream.ofNullable(ObjectName.parseName(key.substring(prefix.length()))))
                .sorted()
                .toList();
    }

    public void deleteObjects(Predicate<ObjectName> filter) throws IOException {
        for (ObjectName name : listObjects()) {
            if (filter.test(name)) {
                objectStore.delete(formatKey(name));
            }
        }
    }
}
