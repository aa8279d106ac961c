package io.livemirror.client.jsonl;

import io.livemirror.client.IngestClient;
import io.livemirror.client.ProgressListener;
import io.livemirror.client.SourceWriter;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sends a JSON Lines change log to a source. The cluster refuses changes that were parsed with an outdated definition, so
 * the sender keeps the lines that are not saved, and then parses them again.
 */
public final class ChangeLogSender {
    private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

    private final IngestClient client;
    private final RewindableInput input;
    private final Queue<Commit> unsavedCommits = new ArrayDeque<>();
    /** The heartbeats after the last commit. A later commit releases their lines anyway. */
    private final Queue<Heartbeat> unsavedHeartbeats = new ArrayDeque<>();

    private Commit savedCommit = new Commit(0, null, 0, 0);

    private record Heartbeat(long timestampMicros, long lineNumber, long endOffset) {}

    /** The end of a transaction in the input, or of the heartbeats that follow it. */
    private record Commit(long sequence, @Nullable Long timestamp, long lineNumber, long endOffset) {}

    public ChangeLogSender(IngestClient client, InputStream changeLog) {
        this.client = client;
        input = new RewindableInput(changeLog, 64 << 20);
    }

    /** Returns once the whole log is saved. A rejection ends the call at once, even while the input is silent. */
    public void sendLog(String sourceName, ProgressListener listener) throws IOException {
        SourceWriter writer = client.openSource(sourceName, new ProgressListener() {
            @Override
            public void onProgress(long savedSequence, long watermarkMicros) {
                listener.onProgress(savedSequence, watermarkMicros);
            }

            @Override
            public void onEnded(LivemirrorException cause) {
                input.failReads(cause);
            }
        });
        try (input) {
            input.start();
            while (!trySendRemainder(writer)) {
                writer.close();
                input.failReads(null);
                writer = writer.reopenSource();
                releaseSavedLines(writer);
                input.rewind();
            }
        } finally {
            writer.close();
        }
    }

    /** Returns false if the definitions have changed. */
    private boolean trySendRemainder(SourceWriter writer) throws IOException {
        writer.requireCurrentDefinitions();
        unsavedCommits.clear();
        unsavedHeartbeats.clear();
        long startOffset = savedCommit.endOffset();
        ChangeLogReader reader = new ChangeLogReader(writer, client::describeCluster);
        reader.setSavedProgress(writer::getSavedSequence, writer::getWatermark);
        reader.setHeartbeatListener((timestampMicros, line) -> {
            long endOffset = startOffset + line.getEndOffset();
            unsavedHeartbeats.add(new Heartbeat(timestampMicros, line.getLineNumber(), endOffset));
            limitRetainedInput(writer, endOffset);
        });
        reader.resumeAfter(savedCommit.lineNumber(), savedCommit.timestamp(), (sequence, timestamp, line) -> {
            unsavedCommits.add(
                    new Commit(sequence, timestamp, line.getLineNumber(), startOffset + line.getEndOffset()));
            unsavedHeartbeats.clear();
            limitRetainedInput(writer, startOffset + line.getEndOffset());
        });
        try {
            try {
                reader.copyRecords(input);
            } catch (LivemirrorException e) {
                writer.awaitSaved(NO_TIMEOUT);
                if (reader.hasRejectedRedelivery() || reader.hasStaleDefinitions()) {
                    return false;
                }
                throw e;
            }
            writer.awaitSaved(NO_TIMEOUT);
            return true;
        } catch (LivemirrorException e) {
            if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                throw e;
            }
            return false;
        }
    }

    private void limitRetainedInput(SourceWriter writer, long endOffset) {
        if (endOffset - savedCommit.endOffset() > input.getMemoryLimit() * 3 / 4) {
            writer.awaitSaved(NO_TIMEOUT);
        }
        releaseSavedLines(writer);
    }

    private void releaseSavedLines(SourceWriter writer) {
        Commit previous = savedCommit;
        while (!unsavedCommits.isEmpty() && unsavedCommits.element().sequence() <= writer.getSavedSequence()) {
            savedCommit = unsavedCommits.remove();
        }
        while (unsavedCommits.isEmpty()
                && !unsavedHeartbeats.isEmpty()
                && unsavedHeartbeats.element().timestampMicros() <= writer.getWatermark()) {
            Heartbeat saved = unsavedHeartbeats.remove();
            savedCommit =
                    new Commit(savedCommit.sequence(), savedCommit.timestamp(), saved.lineNumber(), saved.endOffset());
        }
        if (savedCommit.endOffset() > previous.endOffset()) {
            input.releaseBefore(savedCommit.endOffset());
        }
    }
}
