package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.ChangeDecoder;
import io.livemirror.connector.postgres.decode.RowConverter;
import io.livemirror.connector.postgres.decode.RowShape;
import io.livemirror.connector.postgres.schema.TableMapping;
import io.livemirror.connector.postgres.schema.TableMapping.Layout;
import io.livemirror.connector.postgres.source.PublishedColumn;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.core.schema.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** What the latest Relation message said about a relation, and the mirrored tables that receive its changes. */
final class StreamedRelation {
    /**
     * A table that includes the relation's rows: itself, or one of its parents.
     *
     * @param decoder null if no known definition of the table has the relation's columns and key
     * @param evaluatedBodies the relation's next Insert and Update messages, with the values of {@code generated}
     */
    record Target(
            FollowedTable table,
            @Nullable ChangeDecoder decoder,
            @Nullable GeneratedColumns generated,
            Queue<ByteBuffer> evaluatedBodies) {}

    final int oid;
    /** Whether the catalog has been read since the message. */
    boolean isChecked;

    private final RowShape shape;
    private final BitSet identityColumns = new BitSet();
    private long revision = -1;
    private List<Target> targets = List.of();

    StreamedRelation(ByteBuffer message) {
        oid = message.getInt();
        shape = RowShape.readRelation(message, identityColumns);
    }

    List<Target> getTargets(FollowedTables tables) {
        if (revision != tables.getRevision()) {
            revision = tables.getRevision();
            targets = tables.findTables(oid).stream().map(this::createTarget).toList();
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

    /** Returns whether transaction {@code xid} may have written a dropped column under the current shape of {@code mapping}. */
    boolean isAmbiguous(TableMapping mapping, int xid) {
        return mapping.ambiguousXid() != 0 && xid - mapping.ambiguousXid() <= 0 && mapping.hasCurrentShape(shape);
    }

    private Target createTarget(FollowedTable table) {
        TableMapping mapping = table.mapping;
        TableSchema schema = Objects.requireNonNull(table.schema);
        Layout layout = mapping.findLayout(shape);
        RowConverter converter = layout == null ? null : mapping.createConverter(layout, schema);
        if (layout == null || converter == null || !converter.isKeyWithin(identityColumns)) {
            return new Target(table, null, null, new ArrayDeque<>());
        }
        List<PublishedColumn> computed = mapping.listFilledColumns(schema).stream()
                .filter(PublishedColumn::isComputed)
                .toList();
        return new Target(
                table,
                new ChangeDecoder(
                        converter,
                        mapping.createConverter(computed, schema),
                        schema.findColumnIndex(mapping.findFilledColumnId(PublishedColumn.TABLE_OID.number())),
                        mapping.source().getMemberKey(Integer.toUnsignedLong(oid))),
                computed.isEmpty() ? null : new GeneratedColumns(mapping.source(), computed, layout),
                new ArrayDeque<>());
    }
}
