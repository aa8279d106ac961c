package io.livemirror.storage.object;

import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which of a source's stored manifests its log has committed, as far as one replica has replayed. The object store also has
 * uncommitted manifests, whose objects can be deleted at any time. Thread-safe.
 */
public final class CommittedCheckpoints {
    private static final ObjectName MIN_NAME = new ObjectName(0, 0, ObjectName.Kind.CHECKPOINT);

    private final NavigableSet<ObjectName> names = new TreeSet<>();
    private ObjectName firstKnownName = MIN_NAME;

    /**
     * The committed manifests before a manifest, without those that were known to be deleted when it was written.
     *
     * @param firstKnownName earlier manifests were written below feature level 3, and may or may not be committed
     */
    public record Predecessors(ObjectName firstKnownName, List<ObjectName> names) {}

    public synchronized void recordCommit(ObjectName name) {
        names.add(name);
    }

    /** Replaces the names before the committed manifest {@code name} with its {@code predecessors}, which are null below feature level 3. */
    public synchronized void recordManifest(ObjectName name, @Nullable Predecessors predecessors) {
        names.headSet(name).clear();
        names.add(name);
        firstKnownName = name;
        if (predecessors != null) {
            names.addAll(predecessors.names());
            firstKnownName = predecessors.firstKnownName();
        }
    }

    /** Removes the names before {@code endName} that are not in {@code storedNames}, a listing from after its commit. */
    public synchronized void removeDeletedNames(ObjectName endName, Set<ObjectName> storedNames) {
        names.headSet(endName).retainAll(storedNames);
    }

    /** Returns the predecessors of the next manifest. */
    public synchronized Predecessors capturePredecessors() {
        return new Predecessors(firstKnownName, List.copyOf(names));
    }

    public synchronized boolean mayBeCommitted(ObjectName name) {
        return names.contains(name) || name.compareTo(firstKnownName) < 0;
    }

    /** Returns whether a log entry that this replica has not replayed can still commit {@code name}. */
    public synchronized boolean isPending(ObjectName name) {
        return names.ceiling(name) == null;
    }
}
