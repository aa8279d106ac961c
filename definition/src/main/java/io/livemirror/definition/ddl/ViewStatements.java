package io.livemirror.definition.ddl;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.ViewDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.sql.ast.DefinitionStatement.CreateView;
import io.livemirror.sql.relation.Relation.Column;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** CREATE VIEW, and the protection of views against changes to what they read. */
final class ViewStatements {
    /** Every node keeps the catalog on its heap. */
    private static final int MAX_TOTAL_TEXT_LENGTH = 8 << 20;

    private ViewStatements() {}

    static CatalogChange compileCreate(CreateView create, SearchPath searchPath) {
        return new CatalogChange("CREATE VIEW", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            String schemaName = CatalogObjects.resolveCreationSchema(catalog, searchPath, create.name());
            String name = create.name().name();
            ViewDefinition replaced = create.orReplace() ? catalog.findView(schemaName, name) : null;
            if (replaced == null && CatalogObjects.hasRelation(catalog, schemaName, name)) {
                CatalogObjects.reportDuplicate(SqlState.DUPLICATE_TABLE, "relation", name, false, notices);
            }
            if (create.select().maxStaleness() != null) {
                throw LivemirrorException.createUnsupported("a max_staleness hint in a view");
            }
            CatalogLookup.ViewBody body = CatalogLookup.bindViewBody(catalog, searchPath, create.select());
            ViewDefinition view = new ViewDefinition(
                    replaced == null ? editor.allocateId() : replaced.id(),
                    schemaName,
                    name,
                    resolveColumnNames(create.columnNames(), body.columns()),
                    create.queryText(),
                    body.relationIds());
            editor.putView(view);
            checkTotalLength(editor.getCatalog());
            if (replaced != null) {
                requireCompatibleReplacement(catalog, editor.getCatalog(), replaced, view);
            }
        });
    }

    /** Returns the views that read {@code relationId}, directly or through other views. */
    static List<ViewDefinition> listDependentViews(Catalog catalog, int relationId) {
        Map<Integer, ViewDefinition> dependents = new LinkedHashMap<>();
        List<Integer> relationIds = new ArrayList<>(List.of(relationId));
        while (!relationIds.isEmpty()) {
            Integer id = relationIds.removeLast();
            for (ViewDefinition view : catalog.views().values()) {
                if (view.referencedRelationIds().contains(id) && dependents.put(view.id(), view) == null) {
                    relationIds.add(view.id());
                }
            }
        }
        return List.copyOf(dependents.values());
    }

    /** A view is stored as text, so a change to {@code relationId} must leave the meaning of that text as it was. */
    static void requireUnchangedViews(Catalog before, Catalog after, int relationId) {
        for (ViewDefinition view : listDependentViews(before, relationId)) {
            List<Column> previousColumns = CatalogLookup.bindQueryColumns(before, view);
            String cause;
            try {
                if (startsWith(
                        CatalogLookup.bindQueryColumns(after, view),
                        previousColumns.subList(0, view.columnNames().size()))) {
                    continue;
                }
                cause = "its columns would change";
            } catch (LivemirrorException exception) {
                cause = exception.getMessage();
            }
            throw new LivemirrorException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "view \"%s\" depends on the previous definition (%s); drop the view first"
                            .formatted(view.name(), cause));
        }
    }

    private static void checkTotalLength(Catalog catalog) {
        long totalLength = catalog.views().values().stream()
                .mapToLong(view -> view.queryText().length())
                .sum();
        if (totalLength > MAX_TOTAL_TEXT_LENGTH) {
            throw new LivemirrorException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the queries of all views would have %d characters, and the limit is %d"
                            .formatted(totalLength, MAX_TOTAL_TEXT_LENGTH));
        }
    }

    private static void requireCompatibleReplacement(
            Catalog before, Catalog after, ViewDefinition replaced, ViewDefinition view) {
        if (listDependentViews(after, view.id()).contains(view)) {
            throw new LivemirrorException(
                    SqlState.INVALID_RECURSION, "view \"" + view.name() + "\" would refer to itself");
        }
        if (!startsWith(CatalogLookup.bindViewColumns(after, view), CatalogLookup.bindViewColumns(before, replaced))) {
            throw new LivemirrorException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "cannot drop, rename or change the type of a column of view \"" + view.name() + "\"");
        }
        requireUnchangedViews(before, after, view.id());
    }

    private static boolean startsWith(List<Column> columns, List<Column> prefix) {
        return columns.size() >= prefix.size()
                && columns.subList(0, prefix.size()).equals(prefix);
    }

    private static List<String> resolveColumnNames(List<String> declaredNames, List<Column> columns) {
        if (declaredNames.size() > columns.size()) {
            throw new LivemirrorException(
                    SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
        }
        List<String> names = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            String name = index < declaredNames.size()
                    ? declaredNames.get(index)
                    : columns.get(index).name();
            if (names.contains(name)) {
                throw new LivemirrorException(
                        SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
            }
            names.add(name);
        }
        return names;
    }
}
