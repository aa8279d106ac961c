package io.livemirror.storage.object;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.memory.Mapping;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.Predicate;

/** The objects of one source, under {@code sources/ID/}. All methods block and are thread-safe. */
public final class SourceObjects {
    private final ObjectStore objectStore;
    private final SpillDirectory spillDirectory;
    private final String prefix;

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
        Mapping mapping = Mapping.create(arena -> objectStore.map(formatKey(name), arena));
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

    public void deleteObjects(Predicate<ObjectName> filter) throws IOException {
        for (String key : objectStore.list(prefix)) {
            ObjectName name = ObjectName.parseName(key.substring(prefix.length()));
            if (name != null && filter.test(name)) {
                objectStore.delete(key);
            }
        }
    }
}
