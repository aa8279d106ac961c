package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.RowSecurity;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.relation.CatalogLookup;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.definition.relation.ViewBindings;
import io.livemirror.definition.setting.Settings;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanRewriter;
import io.livemirror.sql.ast.DefinitionStatement.CreateView;
import io.livemirror.sql.ast.DefinitionStatement.ObjectKind;
import io.livemirror.sql.ast.DefinitionStatement.RenameView;
import io.livemirror.sql.ast.DefinitionStatement.SetViewOptions;
import io.livemirror.sql.planner.PlannedQuery;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.Relation.Column;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** CREATE VIEW, and the protection of views against changes to what they read. */
final class ViewStatements {
    /** Every node keeps the catalog on its heap. */
    private static final int MAX_TOTAL_TEXT_LENGTH = 8 << 20;

    private static final String PARTIAL_SOURCES_OPTION = "allow_partial_sources";

    private ViewStatements() {}

    static CatalogChange compileCreate(
            CreateView create, SearchPath searchPath, EvaluationContext context, int creatorId) {

        return new CatalogChange("CREATE VIEW", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            String schemaName = CatalogObjects.resolveCreationSchema(catalog, searchPath, create.name());
            String name = create.name().name();
            ViewDefinition replaced = create.orReplace() ? catalog.findView(schemaName, name) : null;
            if (replaced == null && CatalogObjects.hasRelation(catalog, schemaName, name)) {
                CatalogObjects.reportDuplicate(SqlState.DUPLICATE_TABLE, "relation", name, false, notices);
            }
            ViewDefinition view = defineView(
                    editor,
                    replaced == null ? editor.allocateId() : replaced.id(),
                    schemaName,
                    name,
                    create,
                    searchPath,
                    context);
            if (replaced == null) {
                editor.initializeRights(view.id(), schemaName, creatorId, false);
            } else {
                requireCompatibleReplacement(catalog, editor.getCatalog(), replaced, view);
            }
        });
    }

    static ViewDefinition defineView(
            CatalogEditor editor,
            int viewId,
            String schemaName,
            String name,
            CreateView create,
            SearchPath searchPath,
            EvaluationContext context) {
        if (!create.select().stalenessHints().isEmpty()) {
            throw LivemirrorException.createUnsupported("a max_staleness hint in a view");
        }
        Catalog catalog = editor.getCatalog();
        CatalogLookup.ViewBody body = CatalogLookup.bindViewBody(catalog, searchPath, create.select());
        body.relationIds().forEach(id -> CatalogObjects.requirePersistent(id, "a view of"));
        ViewBinding binding =
                new ViewBinding(context.getTimeZone().getId(), context.getTransactionTimestampMicros(), List.of());
        ViewDefinition view = new ViewDefinition(
                viewId,
                schemaName,
                name,
                resolveColumnNames(create.columnNames(), body.columns()),
                create.queryText(),
                body.relationIds(),
                binding.withReferences(body.references()));
        view = applyOptions(view, create.options(), catalog);
        editor.putView(view);
        checkTotalLength(editor.getCatalog());
        return view;
    }

    static CatalogChange compileOptions(SetViewOptions alter, SearchPath searchPath) {
        return new CatalogChange("ALTER VIEW", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            Relation relation = searchPath.findRelation(
                    catalog, alter.name().schemaName(), alter.name().name());
            if (relation == null) {
                CatalogObjects.reportMissing(
                        SqlState.UNDEFINED_TABLE, "relation", alter.name(), alter.ifExists(), notices);
                return;
            }
            ViewDefinition view = catalog.views().get(CatalogObjects.requireKind(catalog, relation, ObjectKind.VIEW));
            editor.putView(applyOptions(Objects.requireNonNull(view), alter.options(), catalog));
        });
    }

    private static ViewDefinition applyOptions(ViewDefinition view, Map<String, String> options, Catalog catalog) {
        for (String name : options.keySet()) {
            if (!name.equals(PARTIAL_SOURCES_OPTION)) {
                throw LivemirrorException.createUnsupported("the view option \"" + name + "\"");
            }
        }
        if (options.isEmpty()) {
            return view;
        }
        RequiredFeatures.requireLevel(catalog, 5, PARTIAL_SOURCES_OPTION);
        return view.withPartialSources(Settings.parseBooleanOption(
                PARTIAL_SOURCES_OPTION, Objects.requireNonNull(options.get(PARTIAL_SOURCES_OPTION))));
    }

    /** Other views follow the rename, because their bindings refer to ids. */
    static CatalogChange compileRename(RenameView rename, String commandTag, SearchPath searchPath) {
        return new CatalogChange(commandTag, (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            Relation relation = searchPath.findRelation(
                    catalog, rename.name().schemaName(), rename.name().name());
            if (relation == null) {
                CatalogObjects.reportMissing(
                        SqlState.UNDEFINED_TABLE, "relation", rename.name(), rename.ifExists(), notices);
                return;
            }
            int relationId = CatalogObjects.requireKind(catalog, relation, rename.kind());
            if (CatalogObjects.hasRelation(catalog, relation.schemaName(), rename.newName())) {
                CatalogObjects.reportDuplicate(SqlState.DUPLICATE_TABLE, "relation", rename.newName(), false, notices);
            }
            ViewDefinition view = catalog.views().get(relationId);
            if (view != null) {
                editor.putView(view.withName(rename.newName()));
            } else {
                WritableTable table =
                        Objects.requireNonNull(catalog.getWorkspaces().tables().get(relationId));
                TableEditor tableEditor = TableEditor.alterTable(table);
                tableEditor.renameTable(rename.newName());
                editor.putWritableTable(table.withDefinition(tableEditor.build()));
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

    /** Fails unless a change to {@code relationId} leaves the answer and the text of each working view as they were. */
    static void requireUnchangedViews(Catalog before, Catalog after, int relationId) {
        for (ViewDefinition view : listDependentViews(before, relationId)) {
            PlannedQuery previous = tryPlan(() -> CatalogLookup.planView(before, view));
            String cause;
            try {
                cause = previous == null ? null : findChange(before, after, view, previous);
            } catch (LivemirrorException exception) {
                cause = exception.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                        ? "it uses a column that would be dropped or retyped"
                        : exception.getMessage();
            }
            if (cause != null) {
                throw new LivemirrorException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        view.schemaName().equals(RowSecurity.SCHEMA_NAME)
                                ? "%s depends on the previous definition (%s)"
                                        .formatted(view.formatDescription(), cause)
                                : "view \"%s\" depends on the previous definition (%s); drop the view first"
                                        .formatted(view.name(), cause));
            }
        }
    }

    private static @Nullable String findChange(
            Catalog before, Catalog after, ViewDefinition view, PlannedQuery previous) {
        ViewDefinition bound = ViewBindings.bindView(before, view);
        PlannedQuery current = CatalogLookup.planView(after, bound);
        // A source's DDL can have outdated the text already.
        List<Column> textColumns = tryPlan(() -> CatalogLookup.bindQueryColumns(before, view));
        if (!current.columns().equals(previous.columns())
                || (textColumns != null
                        && !startsWith(
                                CatalogLookup.bindQueryColumns(after, view),
                                textColumns.stream()
                                        .limit(view.columnNames().size())
                                        .toList()))) {
            return "its columns would change";
        }
        if (view.binding() == null
                && !normalizeScans(CatalogLookup.planView(after, view).plan(), after)
                        .equals(normalizeScans(current.plan(), after))) {
            return "a name in it would mean another column or table";
        }
        return changesScannedValues(previous, after) ? "a column that it uses would have other values" : null;
    }

    /** Removes from the scans' tables the dropped columns that a binding adds. */
    private static PlanNode normalizeScans(PlanNode node, Catalog catalog) {
        return node instanceof PlanNode.TableScan scan
                ? new PlanNode.TableScan(
                        Objects.requireNonNull(catalog.tables().get(scan.table().id()))
                                .schema(),
                        scan.columnIds(),
                        scan.outputColumnCount(),
                        scan.filter())
                : new PlanRewriter(input -> normalizeScans(input, catalog), UnaryOperator.identity()).rewriteNode(node);
    }

    /** A wider scale or floating-point type changes the text of a value, and the results of arithmetic. */
    private static boolean changesScannedValues(PlannedQuery previous, Catalog after) {
        List<PlanNode.TableScan> scans = new ArrayList<>();
        PlanNodes.visitNodes(previous.plan(), node -> {
            if (node instanceof PlanNode.TableScan scan) {
                scans.add(scan);
            }
        });
        for (PlanNode.TableScan scan : scans) {
            TableSchema altered =
                    Objects.requireNonNull(after.findTableSchema(scan.table().id()));
            for (ColumnSchema column : scan.table().columns()) {
                int index = altered.findColumnIndex(column.id());
                if (scan.columnIds().contains(column.id()) && index >= 0) {
                    DataType from = column.type();
                    DataType to = altered.columns().get(index).type();
                    if (from.kind() == TypeKind.NUMERIC
                            ? to.precision() != DataType.UNSPECIFIED && from.scale() != to.scale()
                            : from.kind().isFloatingPoint() && from.kind() != to.kind()) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Returns null if a name or a type in the view is no longer valid. */
    private static <T> @Nullable T tryPlan(Supplier<T> planner) {
        try {
            return planner.get();
        } catch (LivemirrorException exception) {
            String code = exception.getSqlState().getCode();
            if (code.startsWith("53") || code.startsWith("57")) {
                throw exception; // The statement is out of memory, or has been canceled.
            }
            return null;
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
        List<Column> previousColumns = tryPlan(() -> CatalogLookup.bindViewColumns(before, replaced));
        if (previousColumns != null && !startsWith(CatalogLookup.bindViewColumns(after, view), previousColumns)) {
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

    static List<String> resolveColumnNames(List<String> declaredNames, List<Column> columns) {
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
