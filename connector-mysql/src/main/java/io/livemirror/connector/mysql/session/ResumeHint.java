package io.livemirror.connector.mysql.session;

import io.livemirror.connector.mysql.binlog.BinlogReader;
import io.livemirror.connector.mysql.binlog.EventTypes;
import io.livemirror.connector.mysql.binlog.FilePosition;
import io.livemirror.connector.mysql.binlog.TransactionHeader;
import java.io.IOException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The file position of a recent transaction. Without one, the server scans up to a gigabyte for a GTID set. It is stored apart from the
 * state, so that the stream never waits for it, and it counts only if that transaction is still there.
 *
 * @param precedingGtids includes every transaction before {@code position}
 */
record ResumeHint(String serverUuid, FilePosition position, int fingerprint, String precedingGtids) {
    /** Returns a position from which the log has the last transaction of {@code saved} and all later ones, or null. */
    static @Nullable FilePosition findStart(MysqlContext context, StreamPosition saved) {
        ResumeHint hint = context.source().store().findHint(ResumeHint.class);
        if (hint == null || !hint.serverUuid.equals(context.server().uuid())) {
            return null;
        }
        try (BinlogReader reader =
                context.scope().addResource(new BinlogReader(context.server().connect()))) {
            String precedesSaved = "SELECT GTID_SUBSET('%s', GTID_SUBTRACT('%s', '%s'))"
                    .formatted(
                            hint.precedingGtids,
                            saved.formatGtids(),
                            saved.run().formatGtid(saved.offset()));
            if (!context.control().queryText(precedesSaved).equals("1")) {
                return null;
            }
            reader.startAfter(hint.precedingGtids, hint.position);
            int type = reader.readEvent();
            while (type == EventTypes.ROTATE || type == EventTypes.FORMAT_DESCRIPTION) {
                type = reader.readEvent();
            }
            return TransactionHeader.isHeaderType(type)
                            && TransactionHeader.parse(type, reader.getBody()).getFingerprint() == hint.fingerprint
                    ? hint.position
                    : null;
        } catch (SQLException | IOException _) {
            // The file was purged or replaced.
            return null;
        }
    }
}
