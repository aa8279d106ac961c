package io.livemirror.sql.pgcatalog;

import io.livemirror.core.vector.Batch;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The relations of pg_catalog and information_schema. Clients' catalog queries run on them through the ordinary
 * executor. A relation about objects that Livemirror does not have, such as triggers, has its columns and no rows.
 */
public final class PgCatalog {
    public static final String SCHEMA_NAME = "pg_catalog";
    public static final String INFORMATION_SCHEMA_NAME = "information_schema";
    public static final Map<String, VirtualRelation> RELATIONS = VirtualRelation.loadDefinitions(PgCatalog.class);

    static final long SCHEMA_OID = 11;

    private PgCatalog() {}

    public static List<Batch> readRelation(String qualifiedName, CatalogSession session) {
        VirtualRelation relation = Objects.requireNonNull(RELATIONS.get(qualifiedName), qualifiedName);
        String name = relation.getTable().name();
        return relation.createBatches(
                relation.getTable().schemaName().equals(INFORMATION_SCHEMA_NAME)
                        ? new InformationSchemaRows(session).listRows(name)
                        : listCatalogRows(name, session));
    }

    private static List<VirtualRow> listCatalogRows(String name, CatalogSession session) {
        RelationRows relations = new RelationRows(session);
        ServerRows server = new ServerRows(session);
        return switch (name) {
            case "pg_class" -> relations.listClasses();
            case "pg_attribute" -> relations.listAttributes();
            case "pg_attrdef" -> relations.listDefaults();
            case "pg_index" -> relations.listIndexes();
            case "pg_indexes" -> relations.listIndexDefinitions();
            case "pg_constraint" -> relations.listConstraints();
            case "pg_tables" -> relations.listTables();
            case "pg_views" -> relations.listViews();
            case "pg_stat_user_tables" -> relations.listTableStatistics();
            case "pg_rewrite" -> relations.listRules();
            case "pg_depend" -> relations.listDependencies();
            case "pg_auth_members" -> server.listMemberships();
            case "pg_matviews" -> relations.listMaterializedViews();
            case "pg_description" -> relations.listComments();
            case "pg_default_acl" -> server.listDefaultPrivileges();
            case "pg_policy" -> new PolicyRows(session.getMetadata()).listPolicies();
            case "pg_policies" -> new PolicyRows(session.getMetadata()).listDefinitions();
            case "pg_am" -> RelationRows.listAccessMethods();
            case "pg_type" -> TypeRows.listTypes(session.getMetadata());
            case "pg_enum" -> TypeRows.listEnumLabels(session.getMetadata());
            case "pg_collation" -> TypeRows.listCollations(session.getMetadata());
            case "pg_namespace" -> server.listNamespaces();
            case "pg_database" -> server.listDatabases();
            case "pg_tablespace" -> server.listTablespaces();
            case "pg_roles" -> server.listRoles();
            case "pg_user" -> server.listUsers();
            case "pg_db_role_setting" -> server.listRoleSettings();
            case "pg_settings" -> server.listSettings();
            default -> List.of();
        };
    }
}
