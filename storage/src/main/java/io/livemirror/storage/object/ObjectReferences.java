package io.livemirror.storage.object;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects that this node's stores, pins and jobs have open. A node that is about to delete objects asks for them to
 * be <em>released</em>. In one step, each is either reported as referenced or can no longer be opened here. Thread-safe.
 */
public final class ObjectReferences {
    private final Map<Integer, SourceReferences> sources = new TreeMap<>();

    /** Must be closed exactly once. */
    public interface Reference extends AutoCloseable {
        @Override
        void close();
    }

    private static final class SourceReferences {
        final Map<ObjectName, List<OpenObject>> openObjects = new HashMap<>();
        /** A node asks again only after its previous deletions have ended, so only its last request matters. */
        final Map<Integer, Set<ObjectName>> releasedNamesByNodeId = new HashMap<>();

        int restoreCount;

        boolean hasReferences() {
            return restoreCount > 0 || !openObjects.isEmpty();
        }
    }

    private SourceReferences getSource(int sourceId) {
        return sources.computeIfAbsent(sourceId, _ -> new SourceReferences());
    }

    synchronized boolean isReleased(int sourceId, ObjectName name) {
        return getSource(sourceId).releasedNamesByNodeId.values().stream().anyMatch(names -> names.contains(name));
    }

    /** Returns a new reference, or null if the object has been released. */
    synchronized @Nullable OpenObject tryReferenceObject(int sourceId, ObjectName name) {
        if (isReleased(sourceId, name)) {
            return null;
        }
        SourceReferences source = getSource(sourceId);
        OpenObject object = new OpenObject(name, closed -> removeReference(source, closed));
        source.openObjects.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(object);
        return object;
    }

    private synchronized void removeReference(SourceReferences source, OpenObject object) {
        source.openObjects.computeIfPresent(
                object.name, (_, objects) -> objects.remove(object) && objects.isEmpty() ? null : objects);
    }

    synchronized List<OpenObject> listOpenObjects(int sourceId, ObjectName name) {
        return List.copyOf(getSource(sourceId).openObjects.getOrDefault(name, List.of()));
    }

    /** References every object that has not been released, for a restore, which opens its objects one after another. */
    synchronized Reference referenceAllObjects(int sourceId) {
        SourceReferences source = getSource(sourceId);
        source.restoreCount++;
        return () -> {
            synchronized (this) {
                source.restoreCount--;
            }
        };
    }

    /** Releases those of {@code names} that are not referenced, for {@code nodeId} to delete, and returns the others. */
    public synchronized List<ObjectName> releaseObjects(int sourceId, int nodeId, Collection<ObjectName> names) {
        SourceReferences source = getSource(sourceId);
        List<ObjectName> referencedNames = new ArrayList<>();
        Set<ObjectName> releasedNames = new HashSet<>();
        for (ObjectName name : names) {
            boolean isReferenced =
                    source.openObjects.containsKey(name) || (source.restoreCount > 0 && !isReleased(sourceId, name));
            (isReferenced ? referencedNames : releasedNames).add(name);
        }
        source.releasedNamesByNodeId.put(nodeId, releasedNames);
        return referencedNames;
    }

    public synchronized List<ObjectName> listReferencedObjects(int sourceId) {
        return List.copyOf(getSource(sourceId).openObjects.keySet());
    }

    /** Returns the ascending ids of the sources that have a referenced object. */
    public synchronized List<Integer> listReferencedSourceIds() {
        return sources.entrySet().stream()
                .filter(entry -> entry.getValue().hasReferences())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Removes the records of the sources that are not in {@code sourceIds} and have no reference. */
    public synchronized void retainSources(Set<Integer> sourceIds) {
        sources.entrySet()
                .removeIf(entry ->
                        !sourceIds.contains(entry.getKey()) && !entry.getValue().hasReferences());
    }
}
