package io.livemirror.cluster.source.ingest;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.source.entry.BatchAssembler;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.log.raft.EntryReader;
import io.livemirror.log.raft.GroupLog;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.wal.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Validates one large batch on its own thread, once the node has memory for it. A batch in parts is first read back from
 * the end of the log. For the log thread.
 */
final class BackgroundValidation {
    final IncomingBatch batch;

    private final @Nullable Catalog olderCatalog;
    private final RaftGroup group;
    private final IngestEnvironment environment;
    private final BatchAssembler assembler;
    private final EntryReader reader;
    private final long lastIndex;
    private long nextIndex;
    private boolean started;
    private boolean finished;

    /** Validates against {@code olderCatalog}, or against the newest one if that is null. */
    BackgroundValidation(
            IncomingBatch batch, @Nullable Catalog olderCatalog, RaftGroup group, IngestEnvironment environment) {
        this.batch = batch;
        this.olderCatalog = olderCatalog;
        this.group = group;
        this.environment = environment;
        assembler = new BatchAssembler(
                environment.largeBatchMemory(), () -> environment.logExecutor().execute(group::markChanged));
        reader = group.createReader();
        lastIndex = group.getLog().getLastIndex();
        nextIndex = batch.part == null ? lastIndex + 1 : findFirstPartIndex(group.getLog());
    }

    /** Returns true once the batch has its result, or has none because its earlier parts are not in the log. */
    boolean advanceValidation() {
        if (started
                || assembler.isWaiting()
                || !(batch.part == null ? assembler.tryReserve(batch.encoded) : readParts())) {
            return finished;
        }
        started = true;
        byte[] wholeBatch = batch.part == null ? batch.encoded : assembler.takeBatch();
        environment.validationExecutor().execute(() -> {
            if (wholeBatch.length > 0) {
                validateBytes(wholeBatch);
                BatchValidator.releaseArrays();
            }
            environment.logExecutor().execute(() -> {
                finished = true;
                assembler.release();
                group.markChanged();
            });
        });
        return false;
    }

    /** Returns false if the validation is running, and will free its memory by itself. */
    boolean tryCancel() {
        if (!started) {
            assembler.release();
        }
        return !started || finished;
    }

    private void validateBytes(byte[] wholeBatch) {
        batch.validateBytes(
                wholeBatch, olderCatalog == null ? environment.catalogs().getCatalog() : olderCatalog, false);
        if (olderCatalog == null && batch.hasUnknownTable()) {
            try {
                batch.validateBytes(wholeBatch, environment.catalogs().refresh(), false);
            } catch (LivemirrorException e) {
                batch.isErrorTemporary = true;
            }
        } else {
            batch.isErrorTemporary = olderCatalog != null && batch.error != null;
        }
    }

    private boolean readParts() {
        while (nextIndex <= lastIndex) {
            List<LogEntry> entries = reader.read(nextIndex, lastIndex, group.getWindowBytes());
            if (entries.isEmpty()) {
                return false;
            }
            for (LogEntry entry : entries) {
                if (SourceEntryCodec.findEntry(group.getLog(), nextIndex) instanceof SourceEntry.Part part) {
                    if (!assembler.tryAdmit(part, entry.body())) {
                        return false;
                    }
                    assembler.addEntry(nextIndex, part, entry.body());
                }
                nextIndex++;
            }
        }
        return true;
    }

    private static long findFirstPartIndex(GroupLog log) {
        for (long index = log.getLastIndex(); index > log.getSnapshot().index(); index--) {
            SourceEntry entry = SourceEntryCodec.findEntry(log, index);
            if (entry instanceof SourceEntry.Part part && part.first()) {
                return index;
            }
            if (entry != null && (entry instanceof SourceEntry.Changes || entry.abandonsTransaction())) {
                break;
            }
        }
        return log.getLastIndex() + 1;
    }
}
