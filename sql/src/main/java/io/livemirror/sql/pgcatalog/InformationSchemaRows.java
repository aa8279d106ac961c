package io.livemirror.sql.pgcatalog;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.sql.pgcatalog.RelationMetadata.Attribute;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows of information_schema. As in PostgreSQL, they cover only what the current role may read. */
final class InformationSchemaRows {
    private static final int UNLIMITED_OCTET_LENGTH = 1 << 30;
    private static final int MAX_BYTES_PER_CHARACTER = 4;
    private static final int DEFAULT_DATETIME_PRECISION = 6;

    private final CatalogSession session;
    private final DatabaseMetadata metadata;
    private final String roleName;

    InformationSchemaRows(CatalogSession session) {
        this.session = session;
        this.metadata = session.getMetadata();
        this.roleName = session.getCurrentRoleName();
    }

    List<VirtualRow> listRows(String name) {
        return switch (name) {
            case "schemata" ->
                metadata.getSchemaNames().stream().map(this::describeSchema).toList();
            case "tables" -> mapRelations(relation -> Stream.of(describeTable(relation)));
            case "views" ->
                mapRelations(relation ->
                        Stream.of(relation).filter(RelationMetadata::isView).map(this::describeView));
            case "columns" ->
                mapRelations(relation -> mapAttributes(
                        relation,
                        relation.attributes(),
                        (attribute, position) -> describeColumn(relation, attribute, position)));
            case "table_constraints" ->
                mapRelations(relation ->
                        Stream.of(relation).filter(RelationMetadata::hasKey).map(this::describeConstraint));
            case "key_column_usage" ->
                mapRelations(table -> mapAttributes(
                        table,
                        table.getKeyAttributes(),
                        (attribute, position) -> identifyKey(table)
                                .setValue("column_name", attribute.name())
                                .setValue("ordinal_position", position)));
            case "constraint_column_usage" ->
                mapRelations(table -> mapAttributes(
                        table,
                        table.getKeyAttributes(),
                        (attribute, _) -> identifyKey(table).setValue("column_name", attribute.name())));
            case "table_privileges", "role_table_grants" -> mapRelations(this::describePrivileges);
            default -> List.of();
        };
    }

    private List<VirtualRow> mapRelations(Function<RelationMetadata, Stream<VirtualRow>> mapper) {
        return metadata.getRelations().stream()
                .filter(relation -> !relation.details().isMaterialized())
                .filter(relation ->
                        relation.attributes().stream().anyMatch(attribute -> isVisible(relation, attribute)))
                .flatMap(mapper)
                .toList();
    }

    private Stream<VirtualRow> mapAttributes(
            RelationMetadata relation, List<Attribute> attributes, BiFunction<Attribute, Integer, VirtualRow> mapper) {
        return IntStream.range(0, attributes.size())
                .filter(index -> isVisible(relation, attributes.get(index)))
                .mapToObj(index -> mapper.apply(attributes.get(index), index + 1));
    }

    private boolean isVisible(RelationMetadata relation, Attribute attribute) {
        return session.canSelect(roleName, relation, attribute.name())
                || Stream.of("INSERT", "UPDATE").anyMatch(name -> session.hasTablePrivilege(roleName, relation, name));
    }

    private VirtualRow describeSchema(String name) {
        return new VirtualRow()
                .setValue("catalog_name", metadata.getDatabaseName())
                .setValue("schema_name", name)
                .setValue(
                        "schema_owner",
                        metadata.getOwner(metadata.getSchemaAccess(name)).name());
    }

    private VirtualRow identifyTable(RelationMetadata relation) {
        return new VirtualRow()
                .setValue("table_catalog", metadata.getDatabaseName())
                .setValue("table_schema", relation.schemaName())
                .setValue("table_name", relation.name());
    }

    private VirtualRow identifyKey(RelationMetadata table) {
        return identifyTable(table)
                .setValue("constraint_catalog", metadata.getDatabaseName())
                .setValue("constraint_schema", table.schemaName())
                .setValue("constraint_name", table.getKeyName());
    }

    private VirtualRow describeTable(RelationMetadata relation) {
        return identifyTable(relation)
                .setValue(
                        "table_type",
                        relation.isView() ? "VIEW" : relation.isTemporary() ? "LOCAL TEMPORARY" : "BASE TABLE")
                .setValue("is_insertable_into", formatWritability(relation))
                .setValue("is_typed", "NO");
    }

    private static String formatWritability(RelationMetadata relation) {
        return relation.details().isWritable() ? "YES" : "NO";
    }

    private VirtualRow describeView(RelationMetadata view) {
        return identifyTable(view)
                .setValue("view_definition", view.viewText())
                .setValue("check_option", "NONE")
                .setValues(
                        "NO",
                        "is_updatable",
                        "is_insertable_into",
                        "is_trigger_updatable",
                        "is_trigger_deletable",
                        "is_trigger_insertable_into");
    }

    private VirtualRow describeConstraint(RelationMetadata table) {
        return identifyKey(table)
                .setValue("constraint_type", "PRIMARY KEY")
                .setValues("NO", "is_deferrable", "initially_deferred")
                .setValue("enforced", "YES");
    }

    private Stream<VirtualRow> describePrivileges(RelationMetadata relation) {
        if (relation.isBuiltIn()) {
            return Stream.empty();
        }
        String ownerName = metadata.getOwner(relation.access()).name();
        Stream<AccessList.Item> ownerItems = Stream.of("SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE")
                .filter(privilege -> session.hasTablePrivilege(ownerName, relation, privilege))
                .map(privilege -> new AccessList.Item(ownerName, privilege, null));
        return Stream.concat(ownerItems, relation.access().items().stream())
                .filter(item -> item.columnName() == null && !item.privilege().equals("MAINTAIN"))
                .distinct()
                .map(item -> identifyTable(relation)
                        .setValue("grantor", ownerName)
                        .setValue("grantee", item.granteeName().isEmpty() ? "PUBLIC" : item.granteeName())
                        .setValue("privilege_type", item.privilege())
                        .setValue("is_grantable", item.granteeName().equals(ownerName) ? "YES" : "NO")
                        .setValue("with_hierarchy", item.privilege().equals("SELECT") ? "YES" : "NO"));
    }

    private VirtualRow describeColumn(RelationMetadata relation, Attribute attribute, int position) {
        DataType type = attribute.type();
        boolean isBuiltIn =
                TypeRows.getSchemaName(type).equals(PgCatalog.SCHEMA_NAME) && type.kind() != TypeKind.CITEXT;
        VirtualRow row = identifyTable(relation)
                .setValue("column_name", attribute.name())
                .setValue("ordinal_position", position)
                .setValue("column_default", attribute.formatDefault())
                .setValue("is_nullable", attribute.nullable() ? "YES" : "NO")
                .setValue(
                        "data_type",
                        type.kind() == TypeKind.ARRAY
                                ? "ARRAY"
                                : isBuiltIn ? type.removeModifiers().formatName() : "USER-DEFINED")
                .setValue("udt_catalog", metadata.getDatabaseName())
                .setValue("udt_schema", TypeRows.getSchemaName(type))
                .setValue("udt_name", TypeRows.getTypeName(type))
                .setValue("dtd_identifier", Integer.toString(position))
                .setValues("NO", "is_self_referencing", "is_identity", "identity_cycle")
                .setValue("is_updatable", formatWritability(relation))
                .setValue("is_generated", "NEVER");
        return describeModifiers(row, type);
    }

    private static VirtualRow describeModifiers(VirtualRow row, DataType type) {
        Integer precision = type.precision() == DataType.UNSPECIFIED ? null : type.precision();
        return switch (type.kind()) {
            case TEXT, VARCHAR, CHAR ->
                row.setValue("character_maximum_length", precision)
                        .setValue(
                                "character_octet_length",
                                precision == null ? UNLIMITED_OCTET_LENGTH : precision * MAX_BYTES_PER_CHARACTER);
            case SMALLINT, INTEGER, BIGINT ->
                row.setValue("numeric_precision", type.kind().getLength() * Byte.SIZE)
                        .setValue("numeric_precision_radix", 2)
                        .setValue("numeric_scale", 0);
            case REAL, DOUBLE ->
                row.setValue("numeric_precision", type.kind() == TypeKind.REAL ? Float.PRECISION : Double.PRECISION)
                        .setValue("numeric_precision_radix", 2);
            case NUMERIC ->
                row.setValue("numeric_precision", precision)
                        .setValue("numeric_precision_radix", 10)
                        .setValue("numeric_scale", precision == null ? null : type.scale());
            case DATE -> row.setValue("datetime_precision", 0);
            case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
                row.setValue("datetime_precision", precision == null ? DEFAULT_DATETIME_PRECISION : precision);
            default -> row;
        };
    }
}
