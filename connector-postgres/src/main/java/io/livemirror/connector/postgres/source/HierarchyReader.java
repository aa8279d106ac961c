package io.livemirror.connector.postgres.source;

import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.TableHierarchy;
import io.livemirror.connector.runtime.table.TableMember;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Adds its partitions or inheritance children to each published table, and finds those whose changes cannot be followed. */
final class HierarchyReader {
    /**
     * ATTACH, DETACH and INHERIT replace the catalog rows of all inherited columns, but not those of system columns.
     * Without a relation, pg_get_expr takes no lock. The mirror evaluates a bound with the column's collation, not the
     * partition key's, and can have widened a real.
     */
    private static final String MEMBERS_QUERY = Publication.PUBLISHED_RELATIONS + """
            , member AS (
                SELECT oid AS root_oid, oid, 0::oid AS parent_oid, '' AS row_version FROM published WHERE is_top
                UNION
                SELECT root_oid, c.oid, i.inhparent, i.xmin::text FROM member
                JOIN pg_inherits i ON i.inhparent = member.oid AND NOT i.inhdetachpending
                JOIN pg_class c ON c.oid = i.inhrelid AND c.relpersistence <> 't')
            SELECT root_oid::int4, c.oid::int8, parent_oid::int8, member.row_version, c.oid::regclass::text AS name, c.relkind,
                   c.relpersistence, c.relreplident, c.relispartition AND p.pubviaroot AS is_via_root,
                   CASE WHEN NOT (c.relispartition AND p.pubviaroot) THEN listed.filter_oid::int8 END AS filter_oid,
                   ARRAY(SELECT a.attname::text FROM pg_index k
                         JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = ANY ((k.indkey::int2[])[0:k.indnkeyatts - 1])
                         WHERE k.indrelid = c.oid
                           AND CASE c.relreplident WHEN 'i' THEN k.indisreplident WHEN 'd' THEN k.indisprimary END) AS identity_names,
                   ARRAY(SELECT attname::text FROM pg_attribute
                         WHERE attrelid = c.oid AND attislocal AND attinhcount > 0 AND NOT c.relispartition) AS local_names,
                   (c.relispartition OR p.puballtables) AND c.relfilenode IN (0, c.oid) AND EXISTS (
                       SELECT FROM pg_attribute a JOIN pg_attribute s ON s.attrelid = c.oid AND s.attnum = -1
                       WHERE a.attrelid = c.oid AND NOT a.attislocal AND a.xmin = s.xmin AND a.cmin = s.cmin
                         AND a.xmin::text = member.row_version) AS is_streamed,
                   CASE WHEN t.partstrat <> 'h' AND NOT EXISTS (
                       SELECT FROM unnest(t.partattrs::int2[], t.partclass::oid[], t.partcollation::oid[]) u (attnum, class_oid, collation_oid)
                       JOIN pg_opclass o ON o.oid = u.class_oid LEFT JOIN pg_collation l ON l.oid = u.collation_oid
                       LEFT JOIN pg_attribute a ON a.attrelid = parent_oid AND a.attnum = u.attnum
                       LEFT JOIN pg_collation m ON m.oid = a.attcollation
                       WHERE u.attnum = 0 OR NOT o.opcdefault OR NOT l.collisdeterministic OR a.atttypid = 'real'::regtype
                          OR (t.partstrat = 'r' AND (l.collname NOT IN ('C', 'POSIX') OR m.collname NOT IN ('C', 'POSIX', 'default'))))
                   THEN nullif(pg_get_expr(c.relpartbound, 0), 'DEFAULT') END AS bound,
                   ARRAY(SELECT a.attname::text FROM unnest(t.partattrs) WITH ORDINALITY u (attnum, n)
                         JOIN pg_attribute a ON a.attrelid = parent_oid AND a.attnum = u.attnum ORDER BY u.n) AS bound_names
            FROM publication p CROSS JOIN member JOIN pg_class c ON c.oid = member.oid
            LEFT JOIN pg_partitioned_table t ON t.partrelid = parent_oid LEFT JOIN listed ON listed.oid = c.oid
            WHERE parent_oid <> 0 ORDER BY 1, 2, 3""";

    private record Row(
            int rootOid,
            TableMember member,
            String name,
            String rowVersion,
            boolean hasRows,
            boolean isLogged,
            boolean isViaRoot,
            boolean hasFullIdentity,
            List<String> identityNames,
            List<String> localColumnNames) {}

    private final Map<Integer, PublishedTable> relations;
    private final Map<Integer, List<Row>> rowsByRootOid;

    /** {@code relations} has each relation that the stream names, and each partitioned root, by OID. */
    HierarchyReader(
            SourceConnection connection, long[] oids, String publicationName, Map<Integer, PublishedTable> relations)
            throws SQLException {
        this.relations = relations;
        rowsByRootOid = connection.queryRows(MEMBERS_QUERY, HierarchyReader::readRow, oids, publicationName).stream()
                .collect(Collectors.groupingBy(Row::rootOid));
    }

    PublishedTable addMembers(PublishedTable root) {
        List<Row> rows = rowsByRootOid.get(root.oid());
        if (rows == null) {
            return root;
        }
        boolean streamsMembers = !rows.getFirst().isViaRoot;
        List<PublishedTable> streamed =
                rows.stream().map(this::findStreamed).filter(Objects::nonNull).toList();
        // A partitioned table can have no key of its own unless the key contains the partition key.
        boolean takesKeyFromMembers = root.isPartitioned() && root.keyNames().isEmpty() && !streamed.isEmpty();
        PublishedTable keyed = takesKeyFromMembers ? streamed.getFirst() : root;
        boolean hasMemberKeys = takesKeyFromMembers || !root.isPartitioned();
        String problem = keyed.keyProblem();
        Map<Long, TableMember> members = new TreeMap<>();
        Map<String, String> versions = new HashMap<>(root.versions());
        for (Row row : rows) {
            members.put(row.member.oid(), row.member);
            versions.put(
                    "link of table %d to parent %d".formatted(row.member.oid(), row.member.parentOid()),
                    row.rowVersion);
            problem = problem == null && row.hasRows ? findProblem(row, keyed.keyNames(), hasMemberKeys) : problem;
        }
        List<PublishedColumn> columns = new ArrayList<>(root.columns());
        Map<Long, Long> fileNodes = new HashMap<>(root.fileNodes());
        for (PublishedTable member : streamed) {
            member.versions().forEach((name, version) -> versions.put(name + " of table " + member.oid(), version));
            versions.put("publication of table " + member.oid(), member.membership());
            fileNodes.putAll(member.fileNodes());
            columns.removeIf(column -> member.columns().stream()
                    .noneMatch(
                            other -> other.name().equals(column.name()) && other.isComputed() == column.isComputed()));
        }
        List<String> unpublishedNames = new ArrayList<>(root.unpublishedNames());
        root.columns().stream()
                .filter(column -> !columns.contains(column))
                .forEach(column -> unpublishedNames.add(column.name()));
        return new PublishedTable(
                root.oid(),
                root.schemaName(),
                root.name(),
                root.isPartitioned(),
                columns,
                keyed.keyNames(),
                problem,
                root.rowFilterOid(),
                root.membership(),
                fileNodes,
                versions,
                root.hasUnexplainedFile(),
                unpublishedNames,
                new TableHierarchy(
                        members,
                        streamsMembers,
                        hasMemberKeys,
                        streamed.stream()
                                .map(PublishedTable::getStreamedShape)
                                .distinct()
                                .toList(),
                        streamed.stream()
                                .filter(member -> !member.hasUnexplainedFile())
                                .map(member -> Integer.toUnsignedLong(member.oid()))
                                .collect(Collectors.toSet()),
                        rows.stream()
                                .flatMap(row -> row.localColumnNames.stream())
                                .collect(Collectors.toSet())),
                root.maxColumnNumber());
    }

    private @Nullable PublishedTable findStreamed(Row row) {
        return row.isViaRoot || !row.isLogged ? null : relations.get((int) row.member.oid());
    }

    private @Nullable String findProblem(Row row, List<String> keyNames, boolean hasMemberKeys) {
        PublishedTable streamed = findStreamed(row);
        String problem = null;
        if (!row.isLogged) {
            problem =
                    "is unlogged or foreign, so its changes are not sent; run ALTER TABLE ... SET LOGGED, or detach it";
        } else if (!row.isViaRoot && streamed == null) {
            problem = "is not published; run ALTER PUBLICATION ... ADD TABLE " + row.name;
        } else if (hasMemberKeys && streamed != null) {
            problem = streamed.keyProblem() != null
                            || Set.copyOf(streamed.keyNames()).equals(Set.copyOf(keyNames))
                    ? streamed.keyProblem()
                    : "has another key than " + keyNames + "; give it that key";
        } else if (!row.hasFullIdentity && !row.identityNames.containsAll(keyNames)) {
            problem = "does not send the key " + keyNames + "; set its REPLICA IDENTITY to that key or to FULL";
        }
        return problem == null ? null : "includes table " + row.name + ", which " + problem;
    }

    private static Row readRow(ResultSet row) throws SQLException {
        String kind = row.getString("relkind");
        return new Row(
                row.getInt("root_oid"),
                new TableMember(
                        row.getLong("oid"),
                        row.getLong("parent_oid"),
                        row.getBoolean("is_streamed"),
                        row.getString("bound"),
                        Publication.readTexts(row.getArray("bound_names")),
                        row.getLong("filter_oid")),
                row.getString("name"),
                row.getString("row_version"),
                !kind.equals("p"),
                kind.equals("r") && row.getString("relpersistence").equals("p"),
                row.getBoolean("is_via_root"),
                row.getString("relreplident").equals("f"),
                Publication.readTexts(row.getArray("identity_names")),
                Publication.readTexts(row.getArray("local_names")));
    }
}
