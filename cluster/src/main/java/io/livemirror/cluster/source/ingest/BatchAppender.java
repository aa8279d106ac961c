package io.livemirror.cluster.source.ingest;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.source.SenderPosition;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceState;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.log.raft.RaftGroup;
import io.livemirror.log.wal.LogEntry;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns one source's batches into entries at the end of this member's log. For the log thread. */
final class BatchAppender {
    private final RaftGroup group;
    private final LogTail tail;
    private final IngestEnvironment environment;
    private final MemoryAdmission admission;
    private @Nullable BackgroundValidation validation;

    /** The newest catalog that this member has seen without a definition that the log lacks. */
    private @Nullable Catalog loggedCatalog;

    private long comparedDefinitionVersion;
    private @Nullable Map<Integer, Integer> comparedTableVersions;
    private boolean isLogAhead;

    BatchAppender(RaftGroup group, LogTail tail, IngestEnvironment environment, MemoryAdmission admission) {
        this.admission = admission;
        this.group = group;
        this.tail = tail;
        this.environment = environment;
    }

    /** Returns false if the batch must wait, or is refused with its {@code error}. */
    boolean tryAppend(IncomingBatch batch) {
        boolean isAppended = tryAppendEntries(batch);
        tail.getLagTracer().recordBatch(batch.receiptMicros, batch.arrivalMicros, !isAppended && batch.error == null);
        return isAppended;
    }

    private boolean tryAppendEntries(IncomingBatch batch) {
        if (group.hasBackpressure()) {
            cancelValidation();
            return false;
        }
        if (batch.part != null && !batch.part.isLast()) {
            tail.appendEntry(new SourceEntry.Part(batch.part.offset() == 0), batch.encoded);
            return true;
        }
        // The log can know of a definition before this node does, and a DDL statement waits only for the log.
        Catalog catalog = environment.catalogs().getCatalog();
        if (!finishValidation(batch)
                || batch.error != null
                || catalog.version() < tail.getState().catalogVersion()) {
            return false;
        }
        ValidBatch valid = batch.valid;
        if (valid != null && !(checkBatch(batch, valid, catalog) && admission.tryAdmit(valid))) {
            return false;
        }
        List<SourceEntry.Changes> entries = valid == null
                ? List.of()
                : BatchSequencer.sequenceBatch(tail.getState(), tail.getSourceClock(), batch, valid);
        for (SourceEntry.Changes entry : entries) {
            if (valid != null && entry.startIndex() < entry.endIndex() && batch.part == null) {
                tail.keepDecoded(tail.appendEntry(entry, batch.encoded), valid.decoded(), batch.encoded);
            } else {
                tail.appendEntry(entry, LogEntry.NO_BYTES);
            }
        }
        if (entries.isEmpty()) {
            tail.appendEntry(
                    new SourceEntry.Skip(tail.getState().epoch().fragments().count() > 0), LogEntry.NO_BYTES);
        }
        return true;
    }

    /** Returns whether {@code batch}, which was not appended, has its final error. */
    boolean hasRefused(IncomingBatch batch) {
        return validation == null && batch.error != null;
    }

    boolean isValidating() {
        return validation != null;
    }

    /** Frees the memory of a batch that is no longer the next one. */
    void cancelValidation() {
        if (validation != null && validation.tryCancel()) {
            validation = null;
        }
    }

    private boolean finishValidation(IncomingBatch batch) {
        if (validation != null && !validation.batch.equals(batch)) {
            validation.tryCancel();
            validation = null;
        }
        if (validation == null && batch.valid == null && batch.error == null) {
            validation = new BackgroundValidation(batch, null, group, environment);
        }
        if (validation != null && !validation.advanceValidation()) {
            return false;
        }
        validation = null;
        return true;
    }

    private boolean checkBatch(IncomingBatch batch, ValidBatch valid, Catalog catalog) {
        SourceState state = tail.getState();
        batch.error = BatchSequencer.findError(
                state, valid.header(), environment.clock().getClusterWallMicros());
        // Delayed reports make the other clocks look slow, so they alone cannot end a sender.
        batch.isErrorTemporary = batch.error != null
                && BatchSequencer.findError(
                                state, valid.header(), environment.clock().getWallMicros())
                        == null;
        loggedCatalog = catalog.definitionVersion() <= state.catalogVersion() ? catalog : loggedCatalog;
        if (batch.error != null
                || valid.header().getLastSequence() <= state.progress().sequence()) {
            return batch.error == null;
        }
        if (valid.isCurrent() && isAlreadyChecked(valid.catalog(), catalog, state)) {
            return true;
        }
        // A part of a large DDL transaction does not name its catalog version.
        for (var written : valid.tables()) {
            if (ControlWriter.isLoggedAhead(state, catalog, written.tableId())) {
                return false;
            }
        }
        // A sender with a position follows the catalog itself, and reloads a table whose changes were skipped.
        batch.error =
                batch.position.equals(SenderPosition.NONE) ? DefinitionCheck.findError(valid.tables(), catalog) : null;
        if (batch.error == null) {
            batch.error = ReusedNameCheck.findError(
                    valid, catalog, group.getGroupId(), state.progress().sequence());
        }
        if (batch.error != null || hasDefinitions(state, valid)) {
            return batch.error == null;
        }
        // The sender will number the new definitions after this batch, so replay will decode it with the old ones.
        if (loggedCatalog != null
                && loggedCatalog.definitionVersion() <= state.catalogVersion()
                && group.isDelegated()) {
            batch.valid = null;
            validation = new BackgroundValidation(batch, loggedCatalog, group, environment);
            validation.advanceValidation();
        } else if (group.isDelegated()) {
            batch.error = new LivemirrorException(
                    SqlState.UNDEFINED_TABLE, "the log does not have the batch's definitions yet");
            batch.isErrorTemporary = true;
        }
        return false;
    }

    /** Returns whether validation has used {@code catalog}, and the log has exactly its definitions. */
    @SuppressWarnings("ReferenceEquality") // Comparing their contents would cost more than the checks that this saves.
    private boolean isAlreadyChecked(Catalog validatedCatalog, Catalog catalog, SourceState state) {
        if (validatedCatalog != catalog || catalog.definitionVersion() > state.catalogVersion()) {
            return false;
        }
        if (comparedDefinitionVersion != catalog.definitionVersion()
                || comparedTableVersions != state.tableVersions()) {
            comparedDefinitionVersion = catalog.definitionVersion();
            comparedTableVersions = state.tableVersions();
            isLogAhead = state.tableVersions().keySet().stream()
                    .anyMatch(tableId -> ControlWriter.isLoggedAhead(state, catalog, tableId));
        }
        return !isLogAhead;
    }

    private static boolean hasDefinitions(SourceState state, ValidBatch valid) {
        return valid.catalog().definitionVersion() <= state.catalogVersion()
                || valid.tables().stream().allMatch(written -> {
                    TableDefinition table = valid.catalog().tables().get(written.tableId());
                    return state.tableVersions().getOrDefault(written.tableId(), 0)
                            == (table == null ? 0 : table.schema().version());
                });
    }
}
