package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.TextTuple;
import io.livemirror.connector.postgres.source.MemberRows;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.runtime.schema.AffectedTables;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.TableMember;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a new partition or child has brought no rows: at a snapshot, it has exactly those that the stream is about to insert
 * (journal/bugs/m2-new-partition-reloads-table.md). Only the stream's thread uses it, and holds the lock.
 */
record NewMemberVerifier(FollowedTables tables, SourceConnection connection, MessageQueue messages) {
    /** Returns the members of {@code table} that its definition in {@code knownTables} lacks, and that can have brought rows. */
    static List<Long> listNewMembers(Map<Integer, PublishedTable> knownTables, PublishedTable table) {
        PublishedTable known = knownTables.getOrDefault(table.oid(), table);
        return table.hierarchy().members().values().stream()
                .filter(member -> !member.isStreamedSinceCreation())
                .map(TableMember::oid)
                .filter(oid ->
                        table.fileNodes().containsKey(oid) && !known.fileNodes().containsKey(oid))
                .toList();
    }

    /** Returns the proven members of {@code publication}, other than {@code emptyOids}. The stream is in or after transaction {@code xid}. */
    Set<Long> verifyMembers(Publication publication, Set<Long> emptyOids, int xid) throws SQLException {
        Map<Integer, PublishedTable> knownTables = tables.getSourceTablesByOid();
        Map<Integer, PublishedTable> relations = AffectedTables.mapTablesByOid(publication);
        Set<Long> provenOids = new HashSet<>();
        for (PublishedTable table : publication.tables()) {
            Map<Integer, List<Long>> membersByStreamedOid = listNewMembers(knownTables, table).stream()
                    .filter(oid -> !emptyOids.contains(oid))
                    .collect(Collectors.groupingBy(
                            oid -> table.hierarchy().streamsMembers() ? oid.intValue() : table.oid()));
            for (Map.Entry<Integer, List<Long>> members : membersByStreamedOid.entrySet()) {
                PublishedTable streamed = relations.get(members.getKey());
                if (streamed == null || !verifyRows(table, streamed, members.getValue(), xid)) {
                    break;
                }
                provenOids.addAll(members.getValue());
            }
        }
        return provenOids;
    }

    private boolean verifyRows(PublishedTable table, PublishedTable streamed, List<Long> memberOids, int xid)
            throws SQLException {
        MemberRows rows;
        synchronized (connection) {
            rows = MemberRows.readRows(
                    connection, memberOids, streamed.getStreamedShape().listNames());
        }
        if (rows == null
                || !messages.prefetchThrough(rows.lsn())
                || !rows.digests().equals(listInsertDigests(streamed, rows, xid))) {
            return false;
        }
        // A published table's own inserts can precede its ATTACH.
        tables.guardParents(Set.of(Integer.toUnsignedLong(table.oid())), rows.micros());
        return true;
    }

    /** Returns the sorted digests of the inserts that the snapshot of {@code rows} includes, or null if it includes another change. */
    private @Nullable List<String> listInsertDigests(PublishedTable streamed, MemberRows rows, int firstXid) {
        int columnCount = streamed.getStreamedShape().columns().size();
        TextTuple tuple = new TextTuple(columnCount);
        List<String> digests = new ArrayList<>();
        int xid = firstXid;
        for (ByteBuffer message : messages.copyUnappliedMessages()) {
            byte type = message.get();
            if (type == 'B') {
                xid = message.getInt(message.position() + 2 * Long.BYTES);
            } else if (rows.snapshot().includesTransaction(xid)
                    && (type == 'T' || ("IUDX".indexOf(type) >= 0 && message.getInt() == streamed.oid()))) {
                if (type != 'I' || message.getShort(message.position() + 1) != columnCount) {
                    return null;
                }
                TextTuple.readChange(type, message, tuple, tuple);
                digests.add(MemberRows.computeDigest(IntStream.range(0, columnCount)
                        .mapToObj(tuple::findText)
                        .toList()));
            }
        }
        return digests.stream().sorted().toList();
    }
}
