package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.MessageDecoder;
import io.livemirror.connector.postgres.decode.MessageFields;
import io.livemirror.connector.postgres.decode.RowConverter;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.connector.runtime.schema.AffectedTables;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.connector.runtime.schema.TableMapping.Layout;
import io.livemirror.connector.runtime.session.ColumnRetention;
import io.livemirror.connector.runtime.session.FollowedTable;
import io.livemirror.connector.runtime.session.FollowedTables;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.RowShape;
import io.livemirror.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the latest Relation message said about a relation, and the mirrored tables that receive its changes. */
final class StreamedRelation {
    /**
     * A table that includes the relation's rows: itself, or one of its parents.
     *
     * @param decoder null if no known definition of the table has the relation's columns and key
     * @param labels null if the relation has no enum column
     * @param evaluatedBodies the relation's next Insert and Update messages, with the values of {@code generated}
     */
    record Target(
            FollowedTable table,
            @Nullable ChangeDecoder decoder,
            @Nullable GeneratedColumns generated,
            @Nullable EnumLabelChecker labels,
            Queue<ByteBuffer> evaluatedBodies) {}

    /** What a {@link Target} was derived from. */
    private record Definition(FollowedTable table, TableMapping mapping, TableSchema schema) {}

    final int oid;
    /** Whether the catalog has been read since the message. */
    boolean isChecked;

    private final String schemaName;
    private final String name;
    private final boolean hasFullIdentity;
    private final RowShape shape;

    /** The source's tables in which the message can describe other columns than the layout with its shape has. */
    private final Set<Integer> ambiguousTableOids = new HashSet<>();

    private final BitSet identityColumns = new BitSet();
    private long revision = -1;
    private List<Target> targets = List.of();
    private List<Definition> definitions = List.of();

    StreamedRelation(ByteBuffer message) {
        oid = message.getInt();
        schemaName = MessageFields.readString(message);
        name = MessageFields.readString(message);
        hasFullIdentity = message.get() == 'f';
        shape = MessageFields.readColumns(message, identityColumns);
    }

    /** Compares the message with a reading that includes all DDL before its first change, in transaction {@code xid}. */
    void checkDefinition(FollowedTables tables, SchemaWatcher watcher, int xid) throws SQLException {
        Publication publication = watcher.getCoveringPublication(xid);
        if (tables.findTables(oid).isEmpty() && !publication.hasRelation(oid)) {
            tables.guardAgainstRelation(
                    schemaName,
                    name,
                    shape,
                    watcher.readPossibleParents(),
                    publication.version().endMicros());
        }
        for (FollowedTable table : tables.findTables(oid)) {
            PublishedTable source = table.getMapping().source();
            Layout layout = table.getMapping().findLayout(shape);
            if (layout != null && mayDescribeLaterColumns(layout, source, watcher)) {
                ambiguousTableOids.add(source.oid());
                // suitsMappings can have derived a target with a decoder already.
                revision = -1;
                definitions = List.of();
            }
        }
        isChecked = true;
    }

    /** Returns whether the mappings can take the relation's changes, and follow {@code later} afterwards, wherever its DDL is. */
    boolean suitsMappings(FollowedTables tables, SchemaWatcher watcher, Publication later) throws SQLException {
        Map<Integer, PublishedTable> knownTables = tables.getSourceTablesByOid();
        for (PublishedTable table : later.tables()) {
            PublishedTable known = knownTables.get(table.oid());
            // The load of a new table has its changes so far. A former member's rows can lie outside the bound that
            // purges them.
            if ((table.hasRelation(oid) || (known != null && known.hasRelation(oid)))
                    && (known == null
                            ? table.isParent()
                            : (known.isParent() || table.isParent()) && !hasSameMembers(known, table))) {
                return false;
            }
        }
        Map<Integer, PublishedTable> laterTables = AffectedTables.mapTablesByOid(later);
        for (Target target : getTargets(tables)) {
            PublishedTable source = target.table.getMapping().source();
            PublishedTable table = laterTables.get(source.oid());
            if (source.equals(table)) {
                continue;
            }
            Layout layout = target.table.getMapping().findLayout(shape);
            if (layout == null || target.decoder == null || target.generated != null) {
                return false;
            }
            if (table != null
                    && (!PublishedTable.listEnumLabels(List.of(source))
                                    .containsAll(PublishedTable.listEnumLabels(List.of(table)))
                            || !watcher.hasKeptLabels(source, table)
                            || mayDescribeLaterColumns(layout, table, watcher))) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the message shows the definition that {@code later} has for the table of {@code mapping}, and no earlier one. */
    boolean describesLaterTable(TableMapping mapping, PublishedTable later) {
        Layout layout = mapping.findLayout(shape);
        return later.formatName().equals(mapping.source().formatName())
                && (layout == null || !layout.hasDroppedColumn(later))
                && Layout.listCurrent(later).stream()
                        .anyMatch(current -> current.shape().equals(shape));
    }

    /** Returns, by OID, the definitions that the message shows for the relation's tables; see {@link IntermediateDefinition}. */
    Map<Integer, PublishedTable> deriveIntermediateTables(
            FollowedTables tables, Publication later, MessageQueue messages) throws SQLException {
        Map<Integer, PublishedTable> tablesByOid = new HashMap<>();
        for (FollowedTable table : tables.findTables(oid)) {
            PublishedTable known = table.getMapping().source();
            PublishedTable current = AffectedTables.mapTablesByOid(later).get(known.oid());
            PublishedTable intermediate =
                    current == null ? null : IntermediateDefinition.deriveTable(known, current, shape);
            if (intermediate == null || changesShapeBeforeCommit(known, messages)) {
                return Map.of();
            }
            tablesByOid.put(known.oid(), intermediate);
        }
        return tablesByOid;
    }

    /** Such a transaction needs the later definition before it is saved, and a second step inside it could not fill a column. */
    private boolean changesShapeBeforeCommit(PublishedTable table, MessageQueue messages) throws SQLException {
        messages.prefetchCommit();
        return messages.copyUnappliedMessages().stream()
                .takeWhile(message -> message.get(message.position()) != 'C')
                .filter(message -> message.get() == 'R')
                .map(StreamedRelation::new)
                .anyMatch(relation -> table.hasRelation(relation.oid) && !relation.shape.equals(shape));
    }

    private static boolean hasSameMembers(PublishedTable first, PublishedTable second) {
        return first.hierarchy().members().equals(second.hierarchy().members())
                && first.fileNodes().equals(second.fileNodes());
    }

    private static boolean mayDescribeLaterColumns(Layout layout, PublishedTable table, SchemaWatcher watcher)
            throws SQLException {
        return layout.hasDroppedColumn(table)
                && layout.mayDescribeLaterColumns(table, watcher.readColumnHistory(table.oid())::hasKeptNameSinceDrop);
    }

    /**
     * Returns, by table OID and {@code attnum}, the names that the message shows for columns and that no reading saw. {@code later} is the
     * reading with transaction {@code xid}, or null if the mappings have that.
     */
    Map<Integer, Map<Integer, String>> findTransientNames(
            FollowedTables tables, SchemaWatcher watcher, int xid, @Nullable Publication later) throws SQLException {
        Map<Integer, Map<Integer, String>> namesByOid = new HashMap<>();
        for (Target target : getTargets(tables)) {
            TableMapping mapping = target.table.getMapping();
            PublishedTable source = later == null
                    ? mapping.source()
                    : AffectedTables.mapTablesByOid(later).get(mapping.source().oid());
            // A member has column numbers of its own.
            if ((target.decoder == null || later != null) && source != null && source.oid() == oid) {
                namesByOid.put(
                        oid,
                        watcher.readColumnHistory(oid)
                                .mapFormerNames(
                                        source,
                                        shape,
                                        xid,
                                        number -> mapping.isDroppedBeforeLayouts(number)
                                                || watcher.hasPassedDrop(oid, number)));
            }
        }
        namesByOid.values().removeIf(Map::isEmpty);
        return namesByOid;
    }

    /** Returns whether the mappings know each enum label of a change. See {@link EnumLabelChecker}. */
    boolean hasKnownLabels(FollowedTables tables, int xid, byte type, ByteBuffer body, int nextXid) {
        for (Target target : getTargets(tables)) {
            if (target.labels != null && !target.labels.hasKnownLabels(xid, type, body, nextXid)) {
                return false;
            }
        }
        return true;
    }

    List<Target> getTargets(FollowedTables tables) {
        if (revision != tables.getRevision()) {
            revision = tables.getRevision();
            List<FollowedTable> followed = tables.findTables(oid);
            List<Definition> previous = definitions;
            definitions = followed.stream()
                    .map(table -> new Definition(table, table.getMapping(), table.getSchema()))
                    .toList();
            // Refusing snapshots is a revision too, which must not discard the evaluated backlog. An unloaded table can
            // skip changes.
            if (!definitions.equals(previous)
                    || !followed.stream().allMatch(table -> table.getMapping().isLoaded())) {
                targets = followed.stream()
                        .map(table -> createTarget(table, tables.columnRetention))
                        .toList();
            }
        }
        return targets;
    }

    /** Returns whether this is a known partition of {@code table} whose changes identify their rows. */
    boolean isPartitionOf(PublishedTable table) {
        return table.fileNodes().containsKey(Integer.toUnsignedLong(oid))
                && identityColumns.stream()
                        .mapToObj(index -> shape.columns().get(index).name())
                        .toList()
                        .containsAll(table.keyNames());
    }

    /** Returns whether transaction {@code xid} may have written a dropped column under the shape of a newer one. */
    boolean isAmbiguous(TableMapping mapping, int xid) {
        return mapping.ambiguousXid() != 0 && xid - mapping.ambiguousXid() <= 0 && mapping.hasNewerShape(shape);
    }

    /** Without its replica identity index, the relation can have had rows with equal keys. */
    private boolean lacksIdentityIndex(PublishedTable table) {
        return table.isKeyedByIndex(Integer.toUnsignedLong(oid))
                && (hasFullIdentity
                        || identityColumns.cardinality() != table.keyNames().size());
    }

    private Target createTarget(FollowedTable table, ColumnRetention retention) {
        TableMapping mapping = table.getMapping();
        TableSchema schema = table.getSchema();
        Layout layout = mapping.findLayout(shape);
        RowConverter converter = layout == null
                ? null
                : new RowConverter(
                        shape,
                        layout.columnNumbers().stream()
                                .mapToInt(number -> retention.findFilledColumnId(mapping, number))
                                .toArray(),
                        schema);
        if (layout == null
                || converter == null
                || !converter.isKeyWithin(identityColumns)
                || lacksIdentityIndex(mapping.source())
                || ambiguousTableOids.contains(mapping.source().oid())) {
            return new Target(table, null, null, null, new ArrayDeque<>());
        }
        List<PublishedColumn> computed = mapping.listFilledColumns(schema).stream()
                .filter(PublishedColumn::isComputed)
                .toList();
        return new Target(
                table,
                new MessageDecoder(
                        converter,
                        RowConverter.createConverter(mapping, computed, schema),
                        schema.findColumnIndex(mapping.findFilledColumnId(PublishedColumn.TABLE_OID.number())),
                        mapping.source().getMemberKey(Integer.toUnsignedLong(oid)),
                        mapping.source().listKeyColumns().stream()
                                .map(key -> layout.columnNumbers().indexOf(key.number()))
                                .toList()),
                computed.isEmpty() ? null : new GeneratedColumns(mapping.source(), computed, layout),
                EnumLabelChecker.createChecker(mapping.source(), layout),
                new ArrayDeque<>());
    }
}
