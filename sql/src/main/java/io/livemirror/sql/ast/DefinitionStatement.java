package io.livemirror.sql.ast;

import io.livemirror.sql.relation.Relation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that changes the cluster's catalog. */
public sealed interface DefinitionStatement extends Statement {
    /** Stands for the current role where a statement names a role. No role can have this name. */
    String CURRENT_USER = "current_user";

    enum ObjectKind {
        TABLE,
        VIEW,
        MATERIALIZED_VIEW,
        INDEX,
        SNAPSHOT,
        SOURCE,
        SCHEMA,
        ROLE,
        RESOURCE_GROUP;

        public String formatKeywords() {
            return name().replace('_', ' ');
        }

        public boolean hasSchema() {
            return this != SOURCE && this != SNAPSHOT && this != SCHEMA && this != ROLE && this != RESOURCE_GROUP;
        }
    }

    record ColumnDefinition(
            String name,
            TypeName type,
            @Nullable String collationName,
            boolean notNull,
            @Nullable ExpressionNode defaultValue,
            @Nullable String defaultSql) {}

    /**
     * CREATE TABLE.
     *
     * @param primaryKey the key's column names, from a column or table constraint; empty if there is none
     * @param shardKey the column names of {@code SHARD KEY (...)}; empty if there is none
     * @param like supplies the columns that precede {@code columns}
     */
    record CreateTable(
            QualifiedName name,
            boolean ifNotExists,
            List<ColumnDefinition> columns,
            List<String> primaryKey,
            List<String> shardKey,
            boolean isTemporary,
            List<List<String>> uniqueKeys,
            boolean hasCheckOrForeignKey,
            @Nullable LikeClause like,
            boolean isDroppedAtCommit)
            implements DefinitionStatement {}

    /** {@code LIKE source}, with what it includes. */
    record LikeClause(QualifiedName source, boolean includesDefaults, boolean includesIndexes) {}

    /** The definition that {@code create} needs, once its query's {@code columns} are known. */
    record CreateResultTable(WriteStatement.CreateTableAs create, List<Relation.Column> columns)
            implements DefinitionStatement {}

    record CreateIndex(
            @Nullable String name, boolean isUnique, boolean ifNotExists, QualifiedName table, List<String> columnNames)
            implements DefinitionStatement {}

    /** ALTER VIEW or ALTER MATERIALIZED VIEW with RENAME TO. */
    record RenameView(ObjectKind kind, QualifiedName name, boolean ifExists, String newName)
            implements DefinitionStatement {}

    /** COMMENT ON a relation of {@code kind}, or on a column of any relation if that is null. An empty text removes it. */
    record SetComment(
            @Nullable ObjectKind kind,
            QualifiedName name,
            @Nullable String columnName,
            String text) implements DefinitionStatement {}

    /** {@code ALTER SCHEMA schemaName SET (quota = size)}. */
    record SetQuota(String schemaName, String size) implements DefinitionStatement {}

    record AlterTable(QualifiedName name, boolean ifExists, List<TableAction> actions) implements DefinitionStatement {
        public boolean addsConstraint() {
            return actions.stream().anyMatch(action -> action instanceof AddKey || action instanceof SetNotNull);
        }
    }

    /** One action of ALTER TABLE. */
    sealed interface TableAction {}

    record AddColumn(ColumnDefinition column, boolean ifNotExists, boolean hasConstraint) implements TableAction {}

    record DropColumn(String columnName, boolean ifExists) implements TableAction {}

    record RenameColumn(String columnName, String newName) implements TableAction {}

    record AlterColumnType(
            String columnName, TypeName type, @Nullable String collationName) implements TableAction {}

    record DropNotNull(String columnName) implements TableAction {}

    record SetNotNull(String columnName) implements TableAction {}

    /** {@code sql} is the text of {@code value}, which is NULL for DROP DEFAULT. */
    record SetDefault(String columnName, ExpressionNode value, String sql) implements TableAction {}

    /** ADD PRIMARY KEY or ADD UNIQUE. */
    record AddKey(@Nullable String name, boolean isPrimary, List<String> columnNames) implements TableAction {}

    /** {@code SET SOURCE name MIGRATED AT SEQUENCE sequence}. */
    record SetSourceMigration(String sourceName, long sequence) implements TableAction {}

    record RenameTable(String newName) implements TableAction {}

    /** {@code SET SHARD KEY (...)}, or {@code DROP SHARD KEY} if the list is empty. */
    record SetShardKey(List<String> columnNames) implements TableAction {}

    /** {@code SET REFERENCE SOURCE name}, or {@code DROP REFERENCE SOURCE} if the name is null. */
    record SetReferenceSource(@Nullable String sourceName) implements TableAction {}

    /** DROP REFERENCE SOURCE undoes it too. */
    record SetSharded() implements TableAction {}

    /** DROP. Only the names of tables and views can have a schema. */
    record Drop(ObjectKind kind, List<QualifiedName> names, boolean ifExists, boolean cascade)
            implements DefinitionStatement {}

    /**
     * CREATE SOURCE.
     *
     * @param database null for a source whose log a client pushes
     * @param options the clauses after the URL and the WITH options, by lower-case name; one without a value is {@code true}
     */
    record CreateSource(
            String name, boolean ifNotExists, @Nullable SourceDatabase database, Map<String, String> options)
            implements DefinitionStatement {}

    /** {@code FROM connectorName 'url'}. */
    record SourceDatabase(String connectorName, String url) {}

    record ActivateSource(String name) implements DefinitionStatement {}

    record FinishSource(String name, boolean isForced) implements DefinitionStatement {}

    record SetSourceConnection(String name, String url, boolean reloads) implements DefinitionStatement {}

    record ReloadSource(String name) implements DefinitionStatement {}

    /** A null {@code tableName} stands for all tables. */
    record ConfirmSourceTables(String name, @Nullable QualifiedName tableName) implements DefinitionStatement {}

    record ResumeSource(String name) implements DefinitionStatement {}

    record SetSourceOptions(String name, Map<String, String> options) implements DefinitionStatement {}

    record ReloadSourceTable(String name, QualifiedName tableName, boolean isConcurrent)
            implements DefinitionStatement {}

    /**
     * CREATE VIEW.
     *
     * @param columnNames replace the first names of the query's columns
     * @param queryText the text to store in the catalog
     */
    record CreateView(
            QualifiedName name,
            boolean orReplace,
            List<String> columnNames,
            Select select,
            String queryText,
            Map<String, String> options)
            implements DefinitionStatement {}

    /** ALTER VIEW ... SET or RESET. */
    record SetViewOptions(QualifiedName name, boolean ifExists, Map<String, String> options)
            implements DefinitionStatement {}

    /** {@code ownerName} is the role of AUTHORIZATION. */
    record CreateSchema(
            String name, boolean ifNotExists, @Nullable String ownerName) implements DefinitionStatement {}

    /** ALTER ... OWNER TO. */
    record AlterOwner(ObjectKind kind, QualifiedName name, String ownerName) implements DefinitionStatement {}

    record ReassignOwned(List<String> roleNames, String ownerName) implements DefinitionStatement {}

    /** GRANT of roles, or REVOKE if {@code isRevoke}. */
    record GrantMembership(boolean isRevoke, List<String> groupNames, List<String> memberNames)
            implements DefinitionStatement {}

    /** Without {@code creatorNames} it applies to the current role. The objects of {@code grant} are the schemas, or none for all. */
    record AlterDefaultPrivileges(List<String> creatorNames, Grant grant) implements DefinitionStatement {}

    /**
     * Role attributes. A null component was not specified.
     *
     * @param password empty for {@code PASSWORD NULL}
     */
    record RoleOptions(
            @Nullable Boolean login,
            @Nullable Boolean superuser,
            @Nullable String password) {}

    /** CREATE ROLE, or CREATE USER, for which {@code login} defaults to true. */
    record CreateRole(String name, RoleOptions options, List<String> groupNames) implements DefinitionStatement {}

    record AlterRole(String name, RoleOptions options) implements DefinitionStatement {}

    /** ALTER ROLE SET or RESET. A null value resets the setting, and a null setting name resets all settings. */
    record AlterRoleSetting(
            String name,
            @Nullable String settingName,
            @Nullable String value) implements DefinitionStatement {}

    /**
     * A privilege of GRANT or REVOKE.
     *
     * @param name lower case: {@code select}, {@code ingest}, {@code usage}, {@code all} or any other word given
     * @param columnNames empty if the privilege is on the whole object
     */
    record Privilege(String name, List<String> columnNames) {}

    /** The objects of GRANT or REVOKE. */
    enum GrantTarget {
        TABLE,
        SOURCE,
        SCHEMA,
        DATABASE,
        ALL_TABLES_IN_SCHEMA
    }

    /** GRANT, or REVOKE if {@code isRevoke}. */
    record Grant(
            boolean isRevoke,
            List<Privilege> privileges,
            GrantTarget target,
            List<QualifiedName> objectNames,
            List<String> roleNames)
            implements DefinitionStatement {}

    /** {@code timestamp} is null for the newest state. */
    record CreateSnapshot(
            String name, boolean ifNotExists, @Nullable ExpressionNode timestamp) implements DefinitionStatement {}

    /** {@code options} are by lower-case name. */
    record CreateResourceGroup(String name, boolean ifNotExists, Map<String, String> options)
            implements DefinitionStatement {}

    record AlterResourceGroup(String name, Map<String, String> options) implements DefinitionStatement {}

    /** {@code ALTER ROLE roleName RESOURCE GROUP groupName}. */
    record AssignResourceGroup(String roleName, String groupName) implements DefinitionStatement {}

    /** ENABLE, DISABLE, FORCE or NO FORCE ROW LEVEL SECURITY. */
    record SetRowSecurity(boolean changesForce, boolean value) implements TableAction {}

    /** CREATE, ALTER or DROP POLICY. A null or empty clause is absent. */
    record PolicyStatement(
            Verb verb,
            String name,
            QualifiedName table,
            boolean ifExists,
            @Nullable String newName,
            boolean isPermissive,
            boolean isForAllCommands,
            List<String> roleNames,
            @Nullable String conditionText)
            implements DefinitionStatement {
        public enum Verb {
            CREATE,
            ALTER,
            DROP
        }
    }
}
