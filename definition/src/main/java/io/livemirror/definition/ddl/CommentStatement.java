package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Workspaces;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.ast.DefinitionStatement.ObjectKind;
import io.livemirror.sql.ast.DefinitionStatement.SetComment;
import io.livemirror.sql.relation.Relation;
import java.util.Objects;

/** COMMENT ON a relation or a column. */
final class CommentStatement {
    /** Every node keeps the catalog on its heap. */
    private static final int MAX_TOTAL_LENGTH = 4 << 20;

    private CommentStatement() {}

    static CatalogChange compileComment(SetComment statement, SearchPath searchPath) {
        return new CatalogChange("COMMENT", (editor, _) -> {
            Catalog catalog = editor.getCatalog();
            Relation relation = CatalogObjects.getRelation(catalog, searchPath, statement.name());
            int relationId =
                    CatalogObjects.requirePersistent(SearchPath.getRelationId(catalog, relation), "a comment on");
            if (statement.kind() != null || relationId == 0) {
                CatalogObjects.requireKind(
                        catalog, relation, Objects.requireNonNullElse(statement.kind(), ObjectKind.TABLE));
            }
            String columnName = statement.columnName();
            Workspaces workspaces = catalog.getWorkspaces()
                    .withComment(new Workspaces.Comment(
                            relationId, columnName == null ? 0 : getColumnId(relation, columnName), statement.text()));
            if (workspaces.comments().stream()
                            .mapToLong(comment -> comment.text().length())
                            .sum()
                    > MAX_TOTAL_LENGTH) {
                throw new LivemirrorException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "all comments together can have at most %d characters".formatted(MAX_TOTAL_LENGTH));
            }
            editor.updateWorkspaces(_ -> workspaces);
        });
    }

    private static int getColumnId(Relation relation, String columnName) {
        if (relation instanceof Relation.MirroredTable table) {
            return table.schema()
                    .columns()
                    .get(CatalogObjects.getColumnIndex(table.schema(), columnName))
                    .id();
        }
        int index = ((Relation.View) relation).columnNames().indexOf(columnName);
        if (index < 0) {
            throw CatalogObjects.createMissing(SqlState.UNDEFINED_COLUMN, "column", columnName);
        }
        return index + 1;
    }
}
