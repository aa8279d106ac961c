package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.connector.runtime.schema.RemovedRange;
import io.livemirror.core.error.LivemirrorException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Passes a streamed change to the log, or to the load of its table. Callers hold the lock. */
public final class ChangeApplier {
    /** Has the database compare keys with those that a load in chunks has saved. */
    @FunctionalInterface
    public interface KeyTester {
        /** Returns whether {@code prefix} has each of {@code keys}, and any keys of later changes, or null if it has failed {@code table}. */
        @Nullable
        Map<List<String>, Boolean> testKeys(FollowedTable table, LoadedPrefix prefix, List<List<String>> keys)
                throws SQLException;
    }

    private final FollowedTables tables;
    private final KeyTester keyTester;
    private final FollowedTables.LockedAction reconciliation;

    /** {@code reconciliation} repeats {@link FollowedTables#reconcileTables} with the current reading. */
    public ChangeApplier(FollowedTables tables, KeyTester keyTester, FollowedTables.LockedAction reconciliation) {
        this.tables = tables;
        this.keyTester = keyTester;
        this.reconciliation = reconciliation;
    }

    /** A null {@code decoder} stands for a change that cannot be applied. It reloads the table, unless a load's snapshot includes it. */
    public void applyChange(
            FollowedTable table, @Nullable ChangeDecoder decoder, long transactionId, byte type, ByteBuffer body)
            throws IOException, SQLException {
        if (table.prefix != null) {
            applyToPrefix(table, table.prefix, new ChangeSpool.Change(transactionId, decoder, type, body));
        }
        if (table.load != null) {
            table.load.deferChange(new ChangeSpool.Change(transactionId, decoder, type, body));
        } else if (table.mapping.isLoaded() && decoder == null) {
            tables.invalidateTable(
                    table,
                    "a change has columns, a key, a partition or an enum label that existed only between two readings of the catalog");
        } else if (table.mapping.isLoaded() && decoder != null) {
            try {
                if (prepareRemovedRanges(table, decoder, type, body)) {
                    tables.recordChange(table, decoder);
                    table.lastTransactionId = transactionId;
                    decoder.decodeChange(type, body, tables.log.getTransaction());
                }
            } catch (LivemirrorException exception) {
                tables.failTable(table, exception.getMessage());
            }
        }
    }

    private void applyToPrefix(FollowedTable table, LoadedPrefix prefix, ChangeSpool.Change change)
            throws SQLException {
        if (change.decoder() == null) {
            tables.invalidateTable(table, "it was altered or truncated during its load");
            return;
        }
        List<List<String>> keys = change.decoder().readKeys(change.type(), change.body());
        if (!prefix.hasTestedKeys(keys)) {
            Map<List<String>, Boolean> results = keyTester.testKeys(table, prefix, keys);
            if (results == null) {
                return;
            }
            prefix.setTestedKeys(results);
        }
        try {
            if (LoadedPrefix.applyChange(
                    change, tables.log.getTransaction(), prefix::containsKey, table.incompleteKeys)) {
                tables.recordIncompleteKeys(table, prefix);
            }
        } catch (LivemirrorException exception) {
            tables.failTable(table, exception.getMessage());
        }
    }

    /** Handles a change to a row in a range that is still being deleted. Returns whether the change must be applied. */
    private boolean prepareRemovedRanges(FollowedTable table, ChangeDecoder decoder, byte type, ByteBuffer body)
            throws IOException, SQLException {
        List<RemovedRange> ranges = table.mapping.removedRanges();
        if (ranges.isEmpty()) {
            return true;
        }
        long value = decoder.readKeyValue(
                type, body.duplicate(), ranges.getFirst().range().columnId());
        for (RemovedRange removed : ranges) {
            if (value < removed.range().lower() || value > removed.range().upper()) {
                continue;
            }
            tables.revertibleDdl.recordEffect();
            boolean followsRemoval = tables.getStreamOffset() >= removed.lsn();
            if (followsRemoval
                    && (tables.getHeartbeatMicros() >= removed.fromMicros() || tables.exposeChanges(table))) {
                // The mask cannot tell new rows from old ones, so the old ones must go now.
                tables.purger.deleteRows(table, removed.condition());
                tables.finishRange(table, removed);
                reconciliation.run();
                continue;
            }
            if (followsRemoval || removed.hasSuccessor()) {
                tables.invalidateTable(table, "a row can belong to a removed partition or to its successor");
            }
            return false;
        }
        return table.mapping.isLoaded();
    }
}
