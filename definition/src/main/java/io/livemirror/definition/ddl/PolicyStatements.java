package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RowSecurity;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.ast.DefinitionStatement.PolicyStatement;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.relation.Relation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** CREATE, ALTER and DROP POLICY, and the row security switches of ALTER TABLE. */
record PolicyStatements(SearchPath searchPath, EvaluationContext context, RoleDefinition role) {
    static void setRowSecurity(CatalogEditor editor, int tableId, DefinitionStatement.SetRowSecurity action) {
        CatalogObjects.requirePersistent(tableId, "row security on");
        RowSecurity security = editor.getCatalog().getAccess().getRowSecurity(tableId);
        editor.updateAccess(access -> access.withRowSecurity(
                tableId,
                action.changesForce()
                        ? new RowSecurity(security.isEnabled(), action.value(), security.policies())
                        : new RowSecurity(action.value(), security.isForced(), security.policies())));
    }

    CatalogChange compilePolicy(PolicyStatement statement) {
        return new CatalogChange(statement.verb() + " POLICY", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            Relation relation = searchPath.findRelation(
                    catalog, statement.table().schemaName(), statement.table().name());
            if (relation == null) {
                CatalogObjects.reportMissing(
                        SqlState.UNDEFINED_TABLE, "relation", statement.table(), statement.ifExists(), notices);
                return;
            }
            int tableId = CatalogObjects.requireKind(catalog, relation, DefinitionStatement.ObjectKind.TABLE);
            CatalogObjects.requirePersistent(tableId, "a policy on");
            RowSecurity.Policy previous =
                    catalog.getAccess().getRowSecurity(tableId).findPolicy(statement.name());
            if (previous == null && statement.verb() != PolicyStatement.Verb.CREATE) {
                CatalogObjects.reportMissing(
                        SqlState.UNDEFINED_OBJECT, "policy", statement.name(), statement.ifExists(), notices);
            } else if (previous == null || statement.verb() == PolicyStatement.Verb.CREATE) {
                // Without USING, a policy neither adds nor removes a row.
                addPolicy(
                        editor,
                        relation,
                        statement,
                        new RowSecurity.Policy(
                                statement.name(),
                                statement.isPermissive(),
                                statement.isForAllCommands(),
                                List.of(RoleDefinition.PUBLIC_ID),
                                Boolean.toString(!statement.isPermissive()),
                                0));
            } else {
                editor.updateAccess(access -> access.withRowSecurity(
                        tableId, access.getRowSecurity(tableId).withoutView(previous.viewId())));
                if (statement.verb() == PolicyStatement.Verb.DROP || statement.conditionText() != null) {
                    editor.removeObject(previous.viewId());
                }
                if (statement.verb() == PolicyStatement.Verb.ALTER) {
                    addPolicy(editor, relation, statement, previous);
                }
            }
        });
    }

    /** {@code defaults} has the values of the clauses that {@code statement} omits. */
    private void addPolicy(
            CatalogEditor editor, Relation table, PolicyStatement statement, RowSecurity.Policy defaults) {
        Catalog catalog = editor.getCatalog();
        int tableId = SearchPath.getRelationId(catalog, table);
        RowSecurity security = catalog.getAccess().getRowSecurity(tableId);
        String name = Objects.requireNonNullElse(statement.newName(), statement.name());
        if (security.findPolicy(name) != null) {
            CatalogObjects.reportDuplicate(SqlState.DUPLICATE_OBJECT, "policy", name, false, _ -> {});
        }
        String conditionText = Objects.requireNonNullElse(statement.conditionText(), defaults.conditionText());
        int viewId = catalog.views().containsKey(defaults.viewId())
                ? defaults.viewId()
                : defineView(editor, table, name, conditionText);
        List<Integer> roleIds = statement.roleNames().isEmpty()
                ? defaults.roleIds()
                : statement.roleNames().stream()
                        .map(roleName -> CatalogObjects.resolveGrantee(editor, roleName, role)
                                .id())
                        .distinct()
                        .toList();
        editor.updateAccess(access -> access.withRowSecurity(
                tableId,
                security.withPolicy(new RowSecurity.Policy(
                        name, defaults.isPermissive(), defaults.isForAllCommands(), roleIds, conditionText, viewId))));
    }

    private int defineView(CatalogEditor editor, Relation table, String policyName, String conditionText) {
        int viewId = editor.allocateId();
        QualifiedName name = new QualifiedName(RowSecurity.SCHEMA_NAME, policyName + "_" + viewId, 0);
        bindCondition(
                table,
                conditionText,
                (sql, select) -> ViewStatements.defineView(
                        editor,
                        viewId,
                        RowSecurity.SCHEMA_NAME,
                        name.name(),
                        new DefinitionStatement.CreateView(name, false, List.of(), select, sql, Map.of()),
                        searchPath,
                        context));
        return viewId;
    }

    /** Calls {@code binder} with the query of a policy's hidden view, as text and parsed. */
    static void bindCondition(Relation table, String conditionText, BiConsumer<String, Statement.Select> binder) {
        String sql = "SELECT FROM %s.%s WHERE (%s)"
                .formatted(
                        PostgresNames.quoteIdentifier(table.schemaName()),
                        PostgresNames.quoteIdentifier(table.name()),
                        conditionText);
        try {
            binder.accept(sql, SqlParser.parseSelect(sql));
        } catch (LivemirrorException e) {
            // The error's position is in a text that the client does not have.
            throw new LivemirrorException(e.getSqlState(), e.getMessage(), e);
        }
    }
}
