package io.livemirror.storage.checkpoint;

import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.io.IoClass;
import io.livemirror.storage.CheckpointContents;
import io.livemirror.storage.GarbageObjects;
import io.livemirror.storage.ObjectInventory;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.SourceObjects;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists, verifies, repairs and deletes the objects of one source. */
public record StoredObjectInventory(SourceObjects objects) implements ObjectInventory {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoredObjectInventory.class);

    @Override
    public List<ObjectName> listObjects() throws IOException {
        return objects.listObjects();
    }

    @Override
    public DeletionCandidates listCandidates(GarbageObjects garbage, long[] pinnedTimestamps) throws IOException {
        List<ObjectName> names = new ArrayList<>(objects.listObjects());
        if (!Set.copyOf(names).containsAll(garbage.referencedNames())) {
            // An older checkpoint may be the only complete one, as after a copy of the store was put back.
            return new DeletionCandidates(List.of(), false);
        }
        names.removeIf(name -> !garbage.containsName(name));
        Set<ObjectName> retainedNames = objects.listHeldObjects();
        Set<Long> uncoveredTimestamps = Arrays.stream(pinnedTimestamps)
                .filter(timestamp -> timestamp < garbage.horizon())
                .boxed()
                .collect(Collectors.toCollection(HashSet::new));
        for (ObjectName name : names.reversed()) {
            if (name.kind() == ObjectName.Kind.CHECKPOINT && !uncoveredTimestamps.isEmpty()) {
                retainIfCovering(name, uncoveredTimestamps, retainedNames);
            }
        }
        return new DeletionCandidates(names, names.removeAll(retainedNames));
    }

    /** Returns the newest checkpoint that holds the snapshot at {@code timestamp}, or null. */
    public @Nullable ObjectName findCheckpoint(long timestamp) throws IOException {
        UnreadableFileException damage = null;
        for (ObjectName name : objects.listObjects().reversed()) {
            try {
                if (name.kind() == ObjectName.Kind.CHECKPOINT
                        && Manifest.readManifest(objects, name).containsSnapshot(timestamp)) {
                    return name;
                }
            } catch (NoSuchFileException _) {
                // It was deleted after the listing, so no pin references it.
            } catch (UnreadableFileException e) {
                damage = e;
            }
        }
        if (damage != null) {
            throw damage;
        }
        return null;
    }

    private void retainIfCovering(ObjectName name, Set<Long> uncoveredTimestamps, Set<ObjectName> retainedNames)
            throws IOException {
        try {
            Manifest manifest = Manifest.readManifest(objects, name);
            if (uncoveredTimestamps.stream().anyMatch(manifest::containsSnapshot)) {
                retainedNames.addAll(
                        CheckpointState.readCheckpoint(objects, name, null).getReferencedNames());
                retainedNames.add(name);
                uncoveredTimestamps.removeIf(manifest::containsSnapshot);
            }
        } catch (NoSuchFileException _) {
            // An unreadable manifest fails the pass instead, because only this node's reads may be damaged.
        }
    }

    public CheckpointContents describeCheckpoint(String checkpointName) throws IOException {
        ObjectName name = CheckpointCoordinator.parseName(checkpointName);
        CheckpointState state = CheckpointState.readCheckpoint(objects, name, null);
        return new CheckpointContents(
                state.getManifest().horizon(),
                Stream.concat(state.getReferencedNames().stream().sorted(), Stream.of(name))
                        .map(objects::formatKey)
                        .toList());
    }

    @Override
    public void deleteObjects(Collection<ObjectName> names) throws IOException {
        for (ObjectName name : names.stream()
                .sorted(Comparator.comparing(candidate -> candidate.kind() != ObjectName.Kind.CHECKPOINT))
                .toList()) {
            objects.deleteObject(name);
        }
    }

    @Override
    public void discardCachedCopies(Collection<ObjectName> names) throws IOException {
        for (ObjectName name : names) {
            objects.discardCachedCopy(name);
        }
    }

    @Override
    public long verifyObject(ObjectName name) throws IOException {
        return IoClass.SCAN.callAction(() -> objects.verifyStoredObject(name));
    }

    @Override
    public boolean repairObject(ObjectName name) throws IOException {
        try {
            verifyObject(name);
            return true;
        } catch (UnreadableFileException damage) {
            try {
                IoClass.MAINTENANCE.runAction(() -> objects.uploadLocalCopy(name));
                LOGGER.warn("Repaired an object from this node's copy: {}", damage.getMessage());
                return true;
            } catch (NoSuchFileException | UnreadableFileException _) {
                return false;
            }
        }
    }
}
