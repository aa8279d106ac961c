package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.NamedSnapshot;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.type.DataType;
import io.livemirror.definition.relation.Constants;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Literal;
import io.livemirror.sql.ast.DefinitionStatement;
import io.livemirror.sql.binder.ConstantBinder;
import java.security.SecureRandom;
import java.util.Objects;

/** CREATE SNAPSHOT and DROP SNAPSHOT. */
final class SnapshotStatements {
    private SnapshotStatements() {}

    /** The session has chosen the statement's timestamp, and keeps it readable until the commit. */
    static CatalogChange compileCreate(DefinitionStatement.CreateSnapshot create, EvaluationContext context) {
        Literal timestamp = Constants.evaluateExpression(
                ConstantBinder.bindConstant(Objects.requireNonNull(create.timestamp()), DataType.TIMESTAMPTZ), context);
        NamedSnapshot snapshot = new NamedSnapshot(
                new SecureRandom().nextLong(1, Long.MAX_VALUE),
                create.name(),
                timestamp.longValue(),
                NamedSnapshot.State.PENDING,
                0,
                null);
        return new CatalogChange("CREATE SNAPSHOT", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            if (NamedSnapshot.findByName(catalog, create.name()) != null) {
                CatalogObjects.reportDuplicate(
                        SqlState.DUPLICATE_OBJECT, "snapshot", create.name(), create.ifNotExists(), notices);
            } else if (catalog.snapshots().size() >= NamedSnapshot.MAX_COUNT) {
                throw new LivemirrorException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "a cluster can have at most %d named snapshots".formatted(NamedSnapshot.MAX_COUNT));
            } else {
                editor.putSnapshot(snapshot);
            }
        });
    }
}
