package io.livemirror.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The mirrored tables at one timestamp, kept until DROP SNAPSHOT.
 *
 * @param id random and positive, so that no restored or forked catalog gives it to another snapshot
 * @param byteCount the size of the sources' files when the snapshot was taken
 * @param error why it has failed, or the tables that a READY one cannot read
 * @param damage the unreadable object that the scrubber has found in a READY one
 */
public record NamedSnapshot(
        long id,
        String name,
        long timestampMicros,
        State state,
        long byteCount,
        @Nullable String error,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String damage) {
    public static final int MAX_COUNT = 400;

    public NamedSnapshot(
            long id, String name, long timestampMicros, State state, long byteCount, @Nullable String error) {
        this(id, name, timestampMicros, state, byteCount, error, null);
    }

    /** PENDING changes once, to one of the others. */
    public enum State {
        PENDING,
        READY,
        FAILED
    }

    public static @Nullable NamedSnapshot findById(Catalog catalog, long id) {
        return catalog.snapshots().stream()
                .filter(snapshot -> snapshot.id == id)
                .findFirst()
                .orElse(null);
    }

    public static @Nullable NamedSnapshot findByName(Catalog catalog, String name) {
        return catalog.snapshots().stream()
                .filter(snapshot -> snapshot.name.equals(name))
                .findFirst()
                .orElse(null);
    }

    public NamedSnapshot withCompletion(long totalBytes, @Nullable String missingTables) {
        return new NamedSnapshot(id, name, timestampMicros, State.READY, totalBytes, missingTables);
    }

    public NamedSnapshot withDamage(@Nullable String newDamage) {
        return new NamedSnapshot(id, name, timestampMicros, state, byteCount, error, newDamage);
    }

    /** Returns the state that users see. */
    public String formatState() {
        return state == State.READY && error != null ? "partial" : state.name().toLowerCase(Locale.ROOT);
    }

    public NamedSnapshot withFailure(String cause) {
        return new NamedSnapshot(id, name, timestampMicros, State.FAILED, 0, cause);
    }

    public void requireReady() {
        if (state != State.READY) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "snapshot \"%s\" %s"
                            .formatted(
                                    name,
                                    state == State.PENDING
                                            ? "is pending; see system.snapshots"
                                            : "has failed: " + error));
        }
    }
}
