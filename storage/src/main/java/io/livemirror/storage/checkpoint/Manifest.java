package io.livemirror.storage.checkpoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.error.UnreadableFileException;
import io.livemirror.core.file.ObjectEnvelope;
import io.livemirror.storage.object.CommittedCheckpoints;
import io.livemirror.storage.object.ObjectName;
import io.livemirror.storage.object.SourceObjects;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The root object of a checkpoint: one cut of all tables of a source. Its files hold every row that is not deleted at
 * the horizon.
 *
 * @param firstRetainedNumber objects of this term from this number on were unfinished at the cut, or came after it
 * @param deletionObjects oldest first
 * @param listingObjects the {@link Listing}s that add up to the tables, oldest first
 * @param deferrals the tables that the listings call unreadable, but whose rows have not been discarded
 * @param predecessors is null below feature level 3
 * @param aggregates an optional object, which its number keeps from being garbage until the next checkpoint
 * @param tables is what version 1 has instead of {@code listingObjects}
 */
record Manifest(
        long watermark,
        long horizon,
        long lastCommitTimestamp,
        long anomalyCount,
        long firstRetainedNumber,
        List<ObjectName> deletionObjects,
        List<ObjectName> listingObjects,
        List<Integer> droppedTableIds,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Listing.Entry> tables,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Deferral> deferrals,
        @JsonInclude(JsonInclude.Include.NON_NULL) CommittedCheckpoints.@Nullable Predecessors predecessors,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ObjectName aggregates) {
    Manifest {
        deferrals = Objects.requireNonNullElse(deferrals, List.of());
        listingObjects = Objects.requireNonNullElse(listingObjects, List.of());
        tables = Objects.requireNonNullElse(tables, List.of());
    }

    static Manifest readManifest(SourceObjects objects, ObjectName name) throws IOException {
        return ObjectEnvelope.decodeJson(objects.readObjectOrCopy(name), Manifest.class, objects.formatKey(name));
    }

    /** A manifest is deleted before the objects that it references, so while it exists, a missing object is damage. */
    static <T> T openRequired(
            SourceObjects objects, ObjectName manifestName, ObjectName name, SourceObjects.Opener<ObjectName, T> opener)
            throws IOException {
        try {
            return opener.openObject(name);
        } catch (NoSuchFileException e) {
            objects.readObject(manifestName);
            throw UnreadableFileException.createMissing(objects.formatKey(name));
        }
    }

    int chooseFormatVersion() {
        if (predecessors != null) {
            return ObjectEnvelope.PREDECESSORS_VERSION;
        }
        return deferrals.isEmpty() ? ObjectEnvelope.BASE_VERSION : ObjectEnvelope.DEFERRAL_VERSION;
    }

    Set<Integer> listDeferredTableIds() {
        return deferrals.stream()
                .flatMap(deferral -> deferral.tables().stream())
                .map(Listing.Entry::id)
                .collect(Collectors.toSet());
    }

    Set<ObjectName> listDeferredNames() {
        return deferrals.stream().flatMap(Deferral::streamReferencedNames).collect(Collectors.toSet());
    }

    boolean containsSnapshot(long timestamp) {
        return horizon <= timestamp && timestamp <= watermark;
    }
}
