package io.livemirror.connector.mysql.binlog;

import com.github.shyiko.mysql.binlog.event.GtidEventData;
import com.github.shyiko.mysql.binlog.event.GtidTaggedEventData;
import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import com.github.shyiko.mysql.binlog.event.deserialization.GtidEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.GtidTaggedEventDataDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import io.livemirror.connector.mysql.client.ByteCursor;
import java.io.IOException;

/**
 * A transaction's GTID event.
 *
 * @param commitMicros the time of its commit on the server that first ran it
 */
public record TransactionHeader(MySqlGtid gtid, long commitMicros) {
    public static boolean isHeaderType(int type) {
        return type == EventTypes.GTID || type == EventTypes.TAGGED_GTID;
    }

    public static TransactionHeader parse(int type, ByteCursor body) throws IOException {
        ByteArrayInputStream input = new ByteArrayInputStream(body.copyRemaining());
        if (type == EventTypes.TAGGED_GTID) {
            GtidTaggedEventData event = new GtidTaggedEventDataDeserializer().deserialize(input);
            return createHeader(
                    event.getMySqlGtid(), event.getOriginalCommitTimestamp(), event.getImmediateCommitTimestamp());
        }
        GtidEventData event = new GtidEventDataDeserializer().deserialize(input);
        return createHeader(
                event.getMySqlGtid(), event.getOriginalCommitTimestamp(), event.getImmediateCommitTimestamp());
    }

    /** Returns a number other than 0 that tells this transaction from another with its GTID, and that replication keeps. */
    public int getFingerprint() {
        return Long.hashCode(commitMicros) | Integer.MIN_VALUE;
    }

    private static TransactionHeader createHeader(MySqlGtid gtid, long originalMicros, long immediateMicros) {
        return new TransactionHeader(gtid, originalMicros == 0 ? immediateMicros : originalMicros);
    }
}
