package io.livemirror.cluster.source.simulation;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A table whose every change of definition makes the rows of a sender that has missed it lose something. */
final class PriceTable {
    private static final int MAX_SCALE = 4;

    private final SimulatedCluster cluster;
    private final TreeSet<Long> changeVersions = new TreeSet<>();

    /** The sources whose migration has been declared, or null before the table's name is reused. */
    private Set<Integer> declaredSourceIds;

    PriceTable(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Creates the table, widens its amount, or drops and creates it and declares the senders migrated. */
    void changeDefinition() {
        TableDefinition old = findTable(cluster.getCatalog());
        boolean widens = old != null && old.schema().version() < MAX_SCALE;
        int version = widens ? old.schema().version() + 1 : 1;
        List<ColumnSchema> columns = List.of(
                new ColumnSchema(1, "id", DataType.BIGINT, false, null),
                new ColumnSchema(2, "amount", DataType.ofNumeric(4 + version, version), false, null));
        cluster.updateCatalog(editor -> {
            if (old != null && !widens) {
                editor.removeObject(old.schema().id());
            }
            int tableId = widens ? old.schema().id() : editor.allocateId();
            editor.putTable(new TableDefinition(
                    new TableSchema(tableId, version, "public", "price", columns, List.of(1)), List.of(), 3));
            if (old != null && !widens) {
                cluster.senders.forEach(sender -> declareMigration(editor, sender.sourceId));
            }
        });
        changeVersions.add(cluster.getCatalog().version());
        if (old != null && !widens) {
            declaredSourceIds = new TreeSet<>(
                    cluster.senders.stream().map(sender -> sender.sourceId).toList());
        }
    }

    /** Returns whether the source was created after the table's name was reused, so that its rows must be refused. */
    boolean awaitsDeclaration(int sourceId) {
        return declaredSourceIds != null && !declaredSourceIds.contains(sourceId);
    }

    /** The operator's remedy for a refused source. */
    void declareMigration(int sourceId) {
        if (declaredSourceIds.add(sourceId)) {
            cluster.updateCatalog(editor -> declareMigration(editor, sourceId));
        }
    }

    private static void declareMigration(CatalogEditor editor, int sourceId) {
        TableDefinition table = findTable(editor.getCatalog());
        if (table != null) {
            editor.updateReusedNames(names -> names.withMigration(table.schema().id(), sourceId, 1));
        }
    }

    /** Returns whether the definition changed after {@code catalog}, and at or before {@code lastVersion}. */
    boolean hasChangedSince(Catalog catalog, long lastVersion) {
        Long version = changeVersions.higher(catalog.version());
        return version != null && version <= lastVersion;
    }

    /** Returns false if {@code catalog} has no such table. */
    boolean insertRoundedRow(ChangeBatchBuilder builder, Catalog catalog, long id) {
        TableDefinition table = findTable(catalog);
        if (table != null) {
            ChangeRow row = new ChangeRow(table.schema());
            row.setLong(0, id);
            row.setText(1, "1.23456");
            builder.insert(row);
        }
        return table != null;
    }

    private static TableDefinition findTable(Catalog catalog) {
        return catalog.findTable("public", "price");
    }
}
