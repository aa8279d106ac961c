package io.livemirror.cluster.source.replay;

import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.entry.SourceSnapshot;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.StoredCheckpoint;
import io.livemirror.storage.object.ObjectName;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A log with neither a watermark nor a checkpoint may be the successor of a lost one, whose checkpoint must not be replaced.
 * Such a log writes its first checkpoint only if the object store has no saved transaction of the source. For the log thread.
 */
final class FirstCheckpointGuard {
    private final int sourceId;
    private final ReplayEnvironment environment;
    private final CommittedLog committed;
    private final Consumer<IOException> failureListener;
    private boolean isReading;
    private boolean isVerified;

    FirstCheckpointGuard(
            int sourceId,
            ReplayEnvironment environment,
            CommittedLog committed,
            Consumer<IOException> failureListener) {
        this.sourceId = sourceId;
        this.environment = environment;
        this.committed = committed;
        this.failureListener = failureListener;
    }

    /** Returns whether a checkpoint may start. Otherwise it reads the object store for a later call. */
    boolean permitsCheckpoint() {
        if (isVerified || hasWatermark(committed.getState()) || committed.findCheckpointName() != null) {
            return true;
        }
        if (!isReading) {
            isReading = true;
            environment.restoreExecutor().execute(() -> {
                IOException failure = findFailure(environment.storage());
                environment.logExecutor().execute(() -> {
                    isReading = false;
                    isVerified = failure == null;
                    if (failure != null) {
                        failureListener.accept(failure);
                    }
                });
            });
        }
        return false;
    }

    private @Nullable IOException findFailure(StorageEngine storage) {
        try {
            StoredCheckpoint newest = storage.findNewestCheckpoint(sourceId);
            boolean mayHoldTransactions = newest == null
                    ? storage.getInventory(sourceId).listObjects().stream()
                            .anyMatch(name -> name.kind() == ObjectName.Kind.CHECKPOINT)
                    : hasWatermark(SourceSnapshot.fromCheckpoint(newest).state());
            return mayHoldTransactions
                    ? new IOException("the log is empty, but the object store has a checkpoint of an earlier log")
                    : null;
        } catch (IOException e) {
            return e;
        } catch (LivemirrorException e) {
            return new IOException(e.getMessage(), e);
        }
    }

    private static boolean hasWatermark(SourceState state) {
        return state.progress().watermarkMicros() != SourceWatermark.NO_WATERMARK;
    }
}
