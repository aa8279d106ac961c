package io.livemirror.sql.pgcatalog;

import io.livemirror.sql.pgcatalog.RelationMetadata.Attribute;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/** The rows of the pg_catalog relations that describe tables, views and primary keys. */
final class RelationRows {
    private static final long HEAP_METHOD_OID = 2;
    private static final long BTREE_METHOD_OID = 403;

    private final CatalogSession session;
    private final DatabaseMetadata metadata;

    RelationRows(CatalogSession session) {
        this.session = session;
        this.metadata = session.getMetadata();
    }

    static List<VirtualRow> listAccessMethods() {
        return List.of(
                new VirtualRow()
                        .setValue("oid", HEAP_METHOD_OID)
                        .setValue("amname", "heap")
                        .setValue("amtype", "t"),
                new VirtualRow()
                        .setValue("oid", BTREE_METHOD_OID)
                        .setValue("amname", "btree")
                        .setValue("amtype", "i"));
    }

    List<VirtualRow> listClasses() {
        List<VirtualRow> rows = new ArrayList<>();
        for (RelationMetadata relation : metadata.getRelations()) {
            rows.add(describeClass(
                            relation,
                            relation.oid(),
                            relation.name(),
                            relation.attributes().size())
                    .setValue(
                            "relkind",
                            relation.isView() ? "v" : relation.details().isMaterialized() ? "m" : "r")
                    .setValue("relam", relation.isView() ? 0 : HEAP_METHOD_OID)
                    .setValue(
                            "relacl",
                            metadata.formatAccessList(
                                    relation.access()
                                            .withOwnerItems(
                                                    metadata.getOwner(relation.access())
                                                            .name(),
                                                    relation.details().isWritable()
                                                            ? AccessList.WRITABLE_TABLE_PRIVILEGES
                                                            : List.of("SELECT")),
                                    null))
                    .setValue("relrowsecurity", relation.details().hasRowSecurity())
                    .setValue("relforcerowsecurity", relation.details().forcesRowSecurity())
                    .setValue("relhasindex", !relation.listIndexes().isEmpty())
                    .setValue("relreplident", relation.hasKey() ? "d" : "n"));
        }
        metadata.getIndexesByOid()
                .forEach((oid, index) -> rows.add(describeClass(
                                getIndexedTable(oid),
                                oid,
                                index.name(),
                                index.columnNames().size())
                        .setValue("relkind", "i")
                        .setValue("relam", BTREE_METHOD_OID)
                        .setValue("relreplident", "n")));
        return rows;
    }

    private RelationMetadata getIndexedTable(long indexOid) {
        return Objects.requireNonNull(metadata.findRelation(indexOid));
    }

    List<VirtualRow> listAttributes() {
        List<VirtualRow> rows = new ArrayList<>();
        for (RelationMetadata relation : metadata.getRelations()) {
            for (int index = 0; index < relation.attributes().size(); index++) {
                Attribute attribute = relation.attributes().get(index);
                rows.add(describeAttribute(relation.oid(), attribute, index + 1)
                        .setValue("attacl", metadata.formatAccessList(relation.access(), attribute.name()))
                        .setValue("attnotnull", !attribute.nullable())
                        .setValue("atthasdef", attribute.formatDefault() != null));
            }
        }
        metadata.getIndexesByOid().forEach((oid, index) -> {
            List<Attribute> attributes = getIndexedTable(oid).listAttributes(index);
            for (int position = 0; position < attributes.size(); position++) {
                rows.add(describeAttribute(oid, attributes.get(position), position + 1));
            }
        });
        return rows;
    }

    /** {@code adbin} holds the expression's text, which {@code pg_get_expr} returns unchanged. */
    List<VirtualRow> listDefaults() {
        List<VirtualRow> rows = new ArrayList<>();
        for (RelationMetadata relation : metadata.getRelations()) {
            for (int index = 0; index < relation.attributes().size(); index++) {
                String expression = relation.attributes().get(index).formatDefault();
                if (expression != null) {
                    rows.add(new VirtualRow()
                            .setValue("oid", rows.size() + 1)
                            .setValue("adrelid", relation.oid())
                            .setValue("adnum", index + 1)
                            .setValue("adbin", expression));
                }
            }
        }
        return rows;
    }

    List<VirtualRow> listIndexes() {
        return metadata.getIndexesByOid().entrySet().stream()
                .map(entry -> describeIndex(entry.getKey(), entry.getValue()))
                .toList();
    }

    private VirtualRow describeIndex(long oid, RelationMetadata.Index index) {
        RelationMetadata table = getIndexedTable(oid);
        int columnCount = index.columnNames().size();
        return new VirtualRow()
                .setValue("indexrelid", oid)
                .setValue("indrelid", table.oid())
                .setValues(columnCount, "indnatts", "indnkeyatts")
                .setValue("indisunique", index.isUnique())
                .setValue("indisprimary", oid == table.getIndexOid())
                .setValues(true, "indimmediate", "indisvalid", "indisready", "indislive")
                .setValue("indkey", table.listAttributeNumbers(index))
                .setValue(
                        "indcollation",
                        table.listAttributes(index).stream()
                                .map(key -> TypeRows.getCollationOid(key.type()))
                                .toList())
                .setValues(Collections.nCopies(columnCount, 0), "indclass", "indoption");
    }

    List<VirtualRow> listIndexDefinitions() {
        return metadata.getRelations().stream()
                .flatMap(table -> table.listIndexes().stream()
                        .map(index -> new VirtualRow()
                                .setValue("schemaname", table.schemaName())
                                .setValue("tablename", table.name())
                                .setValue("indexname", index.name())
                                .setValue("indexdef", table.formatIndexDefinition(index))))
                .toList();
    }

    List<VirtualRow> listMaterializedViews() {
        return mapRelations(
                relation -> relation.details().isMaterialized(),
                view -> new VirtualRow()
                        .setValue("schemaname", view.schemaName())
                        .setValue("matviewname", view.name())
                        .setValue(
                                "matviewowner", metadata.getOwner(view.access()).name())
                        .setValue("hasindexes", !view.listIndexes().isEmpty())
                        .setValue("ispopulated", true)
                        .setValue("definition", view.viewText()));
    }

    List<VirtualRow> listComments() {
        List<VirtualRow> rows = new ArrayList<>();
        for (RelationMetadata relation : metadata.getRelations()) {
            relation.details()
                    .comments()
                    .forEach((number, text) -> rows.add(new VirtualRow()
                            .setValue("objoid", relation.oid())
                            .setValue("classoid", metadata.findClassOid(PgCatalog.SCHEMA_NAME, "pg_class"))
                            .setValue("objsubid", number)
                            .setValue("description", text)));
        }
        return rows;
    }

    List<VirtualRow> listConstraints() {
        return mapRelations(
                RelationMetadata::hasKey,
                table -> new VirtualRow()
                        .setValue("oid", table.getConstraintOid())
                        .setValue("conname", table.getKeyName())
                        .setValue("connamespace", metadata.findSchemaOid(table.schemaName()))
                        .setValue("contype", "p")
                        .setValues(true, "conenforced", "convalidated", "conislocal", "connoinherit")
                        .setValues(" ", "confupdtype", "confdeltype", "confmatchtype")
                        .setValue("conrelid", table.oid())
                        .setValue("conindid", table.getIndexOid())
                        .setValue("conkey", table.keyNumbers()));
    }

    List<VirtualRow> listTables() {
        return mapRelations(
                relation -> relation.viewText() == null,
                table -> new VirtualRow()
                        .setValue("schemaname", table.schemaName())
                        .setValue("tablename", table.name())
                        .setValue(
                                "tableowner", metadata.getOwner(table.access()).name())
                        .setValue("hasindexes", !table.listIndexes().isEmpty())
                        .setValue("rowsecurity", table.details().hasRowSecurity())
                        .setValues(false, "hasrules", "hastriggers"));
    }

    List<VirtualRow> listViews() {
        return mapRelations(
                RelationMetadata::isView,
                view -> new VirtualRow()
                        .setValue("schemaname", view.schemaName())
                        .setValue("viewname", view.name())
                        .setValue("viewowner", metadata.getOwner(view.access()).name())
                        .setValue("definition", view.viewText()));
    }

    List<VirtualRow> listTableStatistics() {
        return mapRelations(
                relation -> !relation.isBuiltIn() && !relation.isView(),
                table -> new VirtualRow()
                        .setValue("relid", table.oid())
                        .setValue("schemaname", table.schemaName())
                        .setValue("relname", table.name())
                        .setValue("n_live_tup", Math.max(0, session.estimateRowCount(table))));
    }

    List<VirtualRow> listRules() {
        return mapRelations(
                relation -> relation.viewText() != null,
                view -> new VirtualRow()
                        .setValue("oid", view.getRuleOid())
                        .setValue("rulename", "_RETURN")
                        .setValue("ev_class", view.oid())
                        .setValue("ev_type", "1")
                        .setValue("ev_enabled", "O")
                        .setValue("is_instead", true));
    }

    /** Lists the dependencies of each view's rule: on the view, and on each whole relation that it reads. */
    List<VirtualRow> listDependencies() {
        List<VirtualRow> rows = new ArrayList<>();
        for (RelationMetadata view : metadata.getRelations()) {
            if (view.viewText() != null) {
                rows.add(describeDependency(view, view.oid(), "i"));
                view.referencedOids().forEach(oid -> rows.add(describeDependency(view, oid, "n")));
            }
        }
        return rows;
    }

    private VirtualRow describeDependency(RelationMetadata view, long referencedOid, String type) {
        return new VirtualRow()
                .setValue("classid", metadata.findClassOid(PgCatalog.SCHEMA_NAME, "pg_rewrite"))
                .setValue("objid", view.getRuleOid())
                .setValue("refclassid", metadata.findClassOid(PgCatalog.SCHEMA_NAME, "pg_class"))
                .setValue("refobjid", referencedOid)
                .setValue("deptype", type);
    }

    private List<VirtualRow> mapRelations(
            Predicate<RelationMetadata> filter, Function<RelationMetadata, VirtualRow> mapper) {
        return metadata.getRelations().stream().filter(filter).map(mapper).toList();
    }

    private VirtualRow describeClass(RelationMetadata relation, long oid, String name, int attributeCount) {
        return new VirtualRow()
                .setValue("oid", oid)
                .setValue("relname", name)
                .setValue("relnamespace", metadata.findSchemaOid(relation.schemaName()))
                .setValue("relowner", metadata.getOwner(relation.access()).oid())
                .setValue(
                        "reltuples",
                        !relation.isBuiltIn() && !relation.isView()
                                ? (double) (float) session.estimateRowCount(relation)
                                : -1.0)
                .setValue("relpersistence", relation.isTemporary() ? "t" : "p")
                .setValue("relnatts", attributeCount)
                .setValue("relispopulated", true);
    }

    private static VirtualRow describeAttribute(long relationOid, Attribute attribute, int number) {
        return new VirtualRow()
                .setValue("attrelid", relationOid)
                .setValue("attname", attribute.name())
                .setValue("atttypid", attribute.type().getOid())
                .setValue("attlen", attribute.type().kind().getLength())
                .setValue("attnum", number)
                .setValue("atttypmod", attribute.type().getTypeModifier())
                .setValue("attndims", attribute.type().elementKind() == null ? 0 : 1)
                .setValue("attbyval", TypeRows.isPassedByValue(attribute.type()))
                .setValue("attalign", "i")
                .setValue("attstorage", TypeRows.getStorage(attribute.type()))
                .setValue("attislocal", true)
                .setValue("attcollation", TypeRows.getCollationOid(attribute.type()));
    }
}
