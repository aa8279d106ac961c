package io.livemirror.connector.kafka;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;

/**
 * A transaction's identity and its position in the database's log.
 *
 * @param id PostgreSQL's xid, or MySQL's GTID
 * @param logName the GTID without its number, or empty for PostgreSQL
 * @param position that number, or an LSN that is no later than the commit's
 */
record CommitId(String id, String logName, long position, long millis) {
    /** {@code text} is {@code xid:lsn} or a GTID. */
    static CommitId parse(String text, long millis) {
        int separatorIndex = text.lastIndexOf(':');
        if (separatorIndex < 0) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a change has no transaction id; set provide.transaction.metadata=true in Debezium, and gtid_mode = ON in MySQL");
        }
        String prefix = text.substring(0, separatorIndex);
        long position = Long.parseLong(text, separatorIndex + 1, text.length(), 10);
        return prefix.contains("-")
                ? new CommitId(text, prefix, position, millis)
                : new CommitId(prefix, "", position, millis);
    }

    boolean isPostgres() {
        return logName.isEmpty();
    }

    boolean isAfter(CommitId other) {
        return logName.equals(other.logName) ? position > other.position : millis > other.millis;
    }

    int getFingerprint() {
        return 31 * id.hashCode() + Long.hashCode(millis);
    }
}
