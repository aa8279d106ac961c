package io.livemirror.connector.postgres.source;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows of small partitions or children at a snapshot.
 *
 * @param lsn a WAL position after the snapshot
 * @param micros the source's time after the snapshot
 * @param digests the sorted results of {@link #computeDigest} for the rows
 */
public record MemberRows(XidSnapshot snapshot, long lsn, long micros, List<String> digests) {
    private static final int MAX_BYTE_COUNT = 4 << 20;
    private static final int LOCK_TIMEOUT_MILLIS = 100;

    /** No UTF-8 text contains these bytes. */
    private static final byte VALUE_END = 0;

    private static final byte NULL_VALUE = (byte) 0xFF;

    /** Returns null if the relations {@code oids} are large, locked, altered again or not readable. */
    public static @Nullable MemberRows readRows(SourceConnection connection, List<Long> oids, List<String> columnNames)
            throws SQLException {
        // Unlike a cast, concat uses the type's output function, as the stream does.
        String rowBytes = columnNames.stream()
                .map(name ->
                        "CASE num_nulls(%1$s) WHEN 0 THEN convert_to(concat(%1$s), 'UTF8') || '\\x00'::bytea ELSE '\\xff'::bytea END"
                                .formatted(SourceConnection.quoteName(name)))
                .collect(Collectors.joining(" || "));
        try {
            connection.execute("BEGIN READ ONLY; SET LOCAL statement_timeout = '2s'; "
                    + TableLocks.formatTimeout(LOCK_TIMEOUT_MILLIS, true));
            StringJoiner queries = new StringJoiner(" UNION ALL ");
            long byteCount = 0;
            for (long oid : oids) {
                String name = connection.queryText("SELECT ?::int8::oid::regclass::text", oid);
                // The lock keeps the name, and a name that another relation has taken meanwhile has no size.
                String size = connection.queryScript(
                        "LOCK ONLY %1$s IN ACCESS SHARE MODE; SELECT CASE WHEN %2$s::regclass::oid = '%3$d' THEN pg_table_size('%3$d') END"
                                .formatted(name, SourceConnection.quoteLiteral(name), oid));
                if (size.equals("null") || (byteCount += Long.parseLong(size)) > MAX_BYTE_COUNT) {
                    return null;
                }
                queries.add("SELECT encode(sha256(%s), 'hex') FROM ONLY %s".formatted(rowBytes, name));
            }
            return connection
                    .queryRows(
                            "SELECT pg_current_snapshot(), pg_current_wal_insert_lsn(), (extract(epoch FROM clock_timestamp()) * 1000000)::int8, ARRAY(%s)"
                                    .formatted(queries),
                            row -> new MemberRows(
                                    XidSnapshot.parse(row.getString(1)),
                                    ReplicationSlot.parseLsn(row.getString(2)),
                                    row.getLong(3),
                                    Publication.readTexts(row.getArray(4)).stream()
                                            .sorted()
                                            .toList()))
                    .getFirst();
        } catch (SQLException _) {
            return null;
        } finally {
            // This fails if the connection was lost.
            connection.execute("ROLLBACK");
        }
    }

    /** Returns the digest of a row whose values have the text forms {@code texts}. */
    public static String computeDigest(List<? extends @Nullable String> texts) {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
        for (String text : texts) {
            if (text != null) {
                digest.update(text.getBytes(StandardCharsets.UTF_8));
            }
            digest.update(text == null ? NULL_VALUE : VALUE_END);
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
