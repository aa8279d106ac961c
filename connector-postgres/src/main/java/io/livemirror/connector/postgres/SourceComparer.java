package io.livemirror.connector.postgres;

import static io.livemirror.connector.postgres.source.SourceConnection.quoteName;

import io.livemirror.cluster.catalog.BindingRegistry;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.TableQueries;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.core.Checksums;
import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.function.TextHash;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/**
 * Compares a table's rows on a source and in the mirror, by a checksum for each bucket of keys. The two snapshots are a few
 * milliseconds apart, so a bucket counts as equal if it is in any of several rounds.
 */
public final class SourceComparer {
    public static final int BUCKET_COUNT = 1 << 16;

    private static final int MAX_ROUND_COUNT = 3;

    /** The row counts of the last round, the buckets that differed in every round, and the columns that the mirror lacks. */
    public record Result(
            long sourceRowCount, long mirrorRowCount, int differentBucketCount, List<String> skippedColumnNames) {}

    /** A mirrored table, with the names of its columns by their names on the source. */
    private record Target(String name, Map<String, String> columnNames) {}

    private record Digest(long rowCount, long[] bucketSums) {}

    private final SourceConnection source;
    private final SourceConnection mirror;
    private final String sourceName;

    public SourceComparer(SourceConnection source, SourceConnection mirror, String sourceName) {
        this.source = source;
        this.mirror = mirror;
        this.sourceName = sourceName;
    }

    /** Returns null if the mirror leaves the table out. It can have other names for the table and its columns. */
    public @Nullable Result compareTable(PublishedTable table) throws SQLException {
        beginMirrorTransaction("READ COMMITTED", "SELECT snapshot_timestamp()");
        Target target = findTarget(table);
        mirror.execute("COMMIT");
        if (target == null) {
            return null;
        }
        Map<String, String> mirrorTypes = new HashMap<>();
        mirror.queryRows(
                "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = ?::regclass",
                row -> String.valueOf(mirrorTypes.put(row.getString(1), row.getString(2))),
                target.name);
        List<String> sourceItems = new ArrayList<>();
        List<String> mirrorItems = new ArrayList<>();
        List<String> skippedNames = new ArrayList<>();
        Comparator<PublishedColumn> keyFirst =
                Comparator.comparing(column -> !table.keyNames().contains(column.name()));
        for (PublishedColumn column : table.columns().stream().sorted(keyFirst).toList()) {
            String mirrorName = target.columnNames.get(column.name());
            String type = mirrorTypes.get(mirrorName);
            if (mirrorName == null || type == null) {
                skippedNames.add(column.name());
            } else {
                mirrorItems.add(quoteName(mirrorName));
                sourceItems.add(quoteName(column.name())
                        + (type.equals(column.type().formatName())
                                        || column.type().getStoredType().kind() == TypeKind.TEXT
                                ? ""
                                : "::" + type));
            }
        }
        String sourceQuery = "SELECT %s FROM (%s) published"
                .formatted(String.join(", ", sourceItems), TableQueries.formatQuery(table, source));
        String mirrorQuery = "SELECT %s FROM %s".formatted(String.join(", ", mirrorItems), target.name);
        BitSet differentBuckets = new BitSet();
        differentBuckets.set(0, BUCKET_COUNT);
        for (int roundCount = 1; ; roundCount++) {
            beginSnapshots(table, mirrorQuery);
            Digest expected =
                    computeDigest(source, sourceQuery, table.keyNames().size());
            Digest actual = computeDigest(mirror, mirrorQuery, table.keyNames().size());
            for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
                if (expected.bucketSums[bucket] == actual.bucketSums[bucket]) {
                    differentBuckets.clear(bucket);
                }
            }
            if (differentBuckets.isEmpty() || roundCount == MAX_ROUND_COUNT) {
                return new Result(expected.rowCount, actual.rowCount, differentBuckets.cardinality(), skippedNames);
            }
        }
    }

    /** The names are complete once the mirror has passed the present. */
    private @Nullable Target findTarget(PublishedTable table) throws SQLException {
        List<Target> targets = mirror.queryRows(
                "SELECT schema_name, table_name, published_column_names, mirrored_column_names FROM system.tables WHERE source_name = ? AND published_name = ?",
                row -> {
                    String[] publishedNames = (String[]) row.getArray(3).getArray();
                    String[] mirroredNames = (String[]) row.getArray(4).getArray();
                    Map<String, String> columnNames = new HashMap<>();
                    for (int index = 0; index < publishedNames.length; index++) {
                        columnNames.put(publishedNames[index], mirroredNames[index]);
                    }
                    return new Target(BindingRegistry.formatName(row.getString(1), row.getString(2)), columnNames);
                },
                sourceName,
                table.formatName());
        if (targets.isEmpty()
                && !mirror.queryText(
                                "SELECT count(*) FROM system.sources WHERE name = ? AND kind = 'postgres' AND error IS NULL",
                                sourceName)
                        .equals("1")) {
            throw new SQLException(
                    "the mirror does not have it from source \"%s\"; see that source's kind and error in system.sources"
                            .formatted(sourceName));
        }
        return targets.isEmpty() ? null : targets.getFirst();
    }

    private void beginSnapshots(PublishedTable table, String mirrorQuery) throws SQLException {
        source.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lc_monetary TO DEFAULT; LOCK "
                + TableQueries.formatRelation(table) + " IN ACCESS SHARE MODE");
        beginMirrorTransaction("REPEATABLE READ", mirrorQuery + " LIMIT 1");
    }

    /** Waits until the mirror has passed the source's present. The settings are local, because a pooler can share the session. */
    private void beginMirrorTransaction(String isolationLevel, String firstQuery) throws SQLException {
        String timestamp = source.queryText("SELECT clock_timestamp()::text");
        mirror.execute("""
                BEGIN ISOLATION LEVEL %s; SET LOCAL TimeZone = 'UTC'; SET LOCAL max_staleness = off; SET LOCAL excluded_sources = '';
                SET LOCAL snapshot_sources = %s; SET LOCAL reference_sources = off; SET LOCAL min_snapshot_timestamp = '%s';
                SET LOCAL statement_timeout = '1min'; %s; SET LOCAL statement_timeout = 0""".formatted(isolationLevel, SourceConnection.quoteLiteral(sourceName), timestamp, firstQuery));
    }

    /** Reads the query's rows as COPY lines whose first fields are the key, and ends the transaction. */
    private static Digest computeDigest(SourceConnection connection, String query, int keyCount) throws SQLException {
        long[] bucketSums = new long[BUCKET_COUNT];
        long rowCount = 0;
        CopyOut copy = connection.getCopyManager().copyOut("COPY (" + query + ") TO STDOUT");
        for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
            int keyLength = 0;
            for (int tabCount = 0; keyLength < line.length && tabCount < keyCount; keyLength++) {
                tabCount += line[keyLength] == '\t' ? 1 : 0;
            }

            bucketSums[Math.floorMod(TextHash.hashText(line, 0, keyLength), BUCKET_COUNT)] +=
                    ((long) TextHash.hashText(line, 0, line.length) << 32)
                            | Integer.toUnsignedLong(Checksums.computeChecksum(line));
            rowCount++;
        }
        connection.execute("ROLLBACK");
        return new Digest(rowCount, bucketSums);
    }
}
