package io.livemirror.definition.relation;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.binder.CurrentNames;
import io.livemirror.sql.binder.ViewExpansion;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.pgcatalog.PgCatalog;
import io.livemirror.sql.planner.CachingQueryPlanner;
import io.livemirror.sql.planner.PlannedQuery;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.Relation.Column;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationStatistics;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shows one catalog version to the planner.
 *
 * <p>A name in a view means what it meant when the view was created, whatever the reader's search path. Without a
 * {@link ViewBinding}, an unqualified one is the first of the view's referenced relations with that name.
 */
public final class CatalogLookup implements RelationLookup {
    private static final RelationStatistics NO_STATISTICS = new RelationStatistics(0, Map.of());
    private static final Statement.Select SELECT_VIEW = SqlParser.parseSelect("SELECT * FROM planned_view");

    private final Catalog catalog;
    private final NameResolver resolver;
    private final IntFunction<RelationStatistics> statistics;

    /** The definition of the only view that this lookup finds, or null if the catalog has those of all. */
    private final @Nullable ViewDefinition plannedView;

    /** The view whose text this lookup resolves, or null for a statement's text. */
    private final @Nullable ViewDefinition expandedView;

    /** Is null while a definition is checked, which reads no row. */
    private @Nullable PolicySelector policySelector;

    private BiFunction<ViewDefinition, Relation.MirroredTable, Relation.MirroredTable> viewTables = (_, table) -> table;

    @FunctionalInterface
    private interface NameResolver {
        @Nullable
        Relation findRelation(@Nullable String schemaName, String name);
    }

    /** The columns of a view's query, and the relations that it names: those without a schema first. */
    public record ViewBody(List<Column> columns, List<Integer> relationIds, List<ViewBinding.Reference> references) {}

    /** A relation's name as a query has it. */
    record WrittenName(@Nullable String schemaName, String name) {}

    public CatalogLookup(Catalog catalog, SearchPath searchPath, IntFunction<RelationStatistics> statistics) {
        this(catalog, (schemaName, name) -> searchPath.findRelation(catalog, schemaName, name), statistics);
    }

    private CatalogLookup(Catalog catalog, NameResolver resolver, IntFunction<RelationStatistics> statistics) {
        this(catalog, resolver, statistics, null, null);
    }

    private CatalogLookup(
            Catalog catalog,
            NameResolver resolver,
            IntFunction<RelationStatistics> statistics,
            @Nullable ViewDefinition plannedView,
            @Nullable ViewDefinition expandedView) {
        this.expandedView = expandedView;
        this.plannedView = plannedView;
        this.catalog = catalog;
        this.resolver = resolver;
        this.statistics = statistics;
    }

    /** Returns a lookup whose tables have their row policies. */
    public CatalogLookup withPolicies(@Nullable PolicySelector selector) {
        CatalogLookup lookup = new CatalogLookup(catalog, resolver, statistics, plannedView, expandedView);
        lookup.policySelector = selector;
        lookup.viewTables = viewTables;
        return lookup;
    }

    /** Returns a lookup in which {@code adapter} replaces each table that the text of a view names. */
    public CatalogLookup withViewTables(
            BiFunction<ViewDefinition, Relation.MirroredTable, Relation.MirroredTable> adapter) {
        CatalogLookup lookup = withPolicies(policySelector);
        lookup.viewTables = adapter;
        return lookup;
    }

    /** Returns a lookup in which a reference table that a query names has the rows of all sources. */
    public CatalogLookup ignoreReferenceSources() {
        return new CatalogLookup(
                        catalog,
                        (schemaName, name) -> {
                            Relation relation = findRelation(schemaName, name);
                            return relation instanceof Relation.MirroredTable table && !table.isWritable()
                                    ? new Relation.MirroredTable(table.schema(), table.shardKeyColumnIds(), null)
                                    : relation;
                        },
                        statistics)
                .withViewTables(viewTables);
    }

    public static ViewBody bindViewBody(Catalog catalog, SearchPath searchPath, Statement.Select select) {
        Map<WrittenName, Relation> relations = new LinkedHashMap<>();
        PlannedQuery query = planAndRecord(
                catalog, (schemaName, name) -> searchPath.findRelation(catalog, schemaName, name), select, relations);
        CatalogLookup lookup = new CatalogLookup(catalog, searchPath, _ -> NO_STATISTICS);
        for (QualifiedName name : ViewExpansion.listRelationConstants(select.query(), lookup)) {
            relations.computeIfAbsent(
                    new WrittenName(name.schemaName(), name.name()),
                    _ -> lookup.findRelation(name.schemaName(), name.name()));
        }
        List<Integer> relationIds = relations.entrySet().stream()
                .sorted(Comparator.comparing(entry -> entry.getKey().schemaName != null))
                .map(entry -> SearchPath.getRelationId(catalog, entry.getValue()))
                .filter(id -> id != 0)
                .distinct()
                .toList();
        return new ViewBody(query.columns(), relationIds, createReferences(catalog, relations, relationIds, query));
    }

    /** Returns what the names in the text of a view without a binding mean now. */
    static List<ViewBinding.Reference> resolveReferences(Catalog catalog, ViewDefinition view) {
        planView(catalog, view);
        Map<WrittenName, Relation> relations = new LinkedHashMap<>();
        PlannedQuery query = planAndRecord(
                catalog, createNameResolver(catalog, view), SqlParser.parseSelect(view.queryText()), relations);
        for (Relation relation : relations.values()) {
            int relationId = SearchPath.getRelationId(catalog, relation);
            if (relationId != 0 && !view.referencedRelationIds().contains(relationId)) {
                throw new LivemirrorException(
                        SqlState.UNDEFINED_TABLE, "another table has taken a name in view \"" + view.name() + "\"");
            }
        }
        return createReferences(catalog, relations, view.referencedRelationIds(), query);
    }

    private static PlannedQuery planAndRecord(
            Catalog catalog, NameResolver resolver, Statement.Select select, Map<WrittenName, Relation> relations) {
        NameResolver recorder = (schemaName, name) -> {
            Relation relation = resolver.findRelation(schemaName, name);
            if (relation != null) {
                relations.put(new WrittenName(schemaName, name), relation);
            }
            return relation;
        };
        return planSelect(select, new CatalogLookup(catalog, recorder, _ -> NO_STATISTICS));
    }

    private static List<ViewBinding.Reference> createReferences(
            Catalog catalog, Map<WrittenName, Relation> relations, List<Integer> relationIds, PlannedQuery query) {
        return relations.entrySet().stream()
                .map(entry -> ViewBindings.createReference(
                        catalog, entry.getKey(), entry.getValue(), relationIds, query.reads()))
                .toList();
    }

    /** Returns the columns that the text of a view has as a new query. With {@code *} there can be more than the view has. */
    public static List<Column> bindQueryColumns(Catalog catalog, ViewDefinition view) {
        return planSelect(
                        SqlParser.parseSelect(view.queryText()),
                        new CatalogLookup(catalog, createNameResolver(catalog, view), _ -> NO_STATISTICS))
                .columns();
    }

    public static List<Column> bindViewColumns(Catalog catalog, ViewDefinition view) {
        return planView(catalog, view).columns();
    }

    /** Returns the text of {@code view} with the current names of what it reads. */
    static String formatCurrentText(Catalog catalog, ViewDefinition view) {
        Relation.View relation = ViewBindings.createRelation(catalog, view);
        return CurrentNames.formatQuery(
                relation, new CatalogLookup(catalog, (_, _) -> relation, _ -> NO_STATISTICS, view, null));
    }

    /** Plans a query for all columns of {@code view}, which need not be in {@code catalog}. */
    public static PlannedQuery planView(Catalog catalog, ViewDefinition view) {
        Relation relation = ViewBindings.createRelation(catalog, view);
        return planSelect(SELECT_VIEW, new CatalogLookup(catalog, (_, _) -> relation, _ -> NO_STATISTICS, view, null));
    }

    @Override
    public @Nullable Relation findRelation(@Nullable String schemaName, String name) {
        Relation relation = resolver.findRelation(schemaName, name);
        if (expandedView != null && relation instanceof Relation.MirroredTable table) {
            relation = viewTables.apply(expandedView, table);
        }
        return policySelector != null && relation instanceof Relation.MirroredTable table
                ? policySelector.addPolicies(table)
                : relation;
    }

    /** A name without a schema may be in any schema, so that it means the same in a view as in the session that created it. */
    @Override
    public @Nullable DataType findSourceType(@Nullable String schemaName, String name) {
        ViewBinding binding = expandedView == null ? null : expandedView.binding();
        DataType type = SourceTypeResolver.findType(
                catalog, binding == null ? List.of() : binding.renamedTypes(), schemaName, name);
        if (type != null && type.details() instanceof EnumType enumType) {
            requireKnownEnum(enumType);
        }
        return type;
    }

    @Override
    public @Nullable Collation findSourceDefault(int tableId) {
        List<TableOrigin.Group> groups = catalog.bindings().getOrigin(tableId).groups();
        if (groups.isEmpty()) {
            return null;
        }
        Set<Integer> sourceIds = groups.getFirst().sourceIds();
        for (TableDefinition table : catalog.tables().values()) {
            Collation collation = table.schema().findSourceDefault();
            if (collation != null
                    && catalog.bindings().getOrigin(table.schema().id()).groups().stream()
                            .anyMatch(group -> !Collections.disjoint(group.sourceIds(), sourceIds))) {
                return collation;
            }
        }
        return null;
    }

    @Override
    public void requireKnownEnum(EnumType type) {
        if (expandedView != null) {
            KnownEnums.requireKnownDefinitions(catalog, expandedView, type);
        }
    }

    @Override
    public RelationLookup getViewLookup(Relation.View view) {
        ViewDefinition known = policySelector == null ? plannedView : policySelector.findPolicyView(view);
        ViewDefinition definition =
                known != null ? known : Objects.requireNonNull(catalog.findView(view.schemaName(), view.name()));
        ViewBinding binding = definition.binding();
        return new CatalogLookup(
                        catalog,
                        binding == null
                                ? createNameResolver(catalog, definition)
                                : (schemaName, name) ->
                                        ViewBindings.findRelation(catalog, definition, binding, schemaName, name),
                        statistics,
                        null,
                        definition)
                .withViewTables(viewTables)
                .withPolicies(policySelector == null ? null : policySelector.enterView(definition));
    }

    @Override
    public RelationStatistics getStatistics(int tableId) {
        WritableTable writable = catalog.getWorkspaces().tables().get(tableId);
        return writable == null ? statistics.apply(tableId) : new RelationStatistics(writable.countRows(), Map.of());
    }

    @Override
    public int getSourceCount() {
        return catalog.sources().size();
    }

    private static PlannedQuery planSelect(Statement.Select select, RelationLookup lookup) {
        return new CachingQueryPlanner().planQuery("", select, List.of(), lookup);
    }

    private static NameResolver createNameResolver(Catalog catalog, ViewDefinition view) {
        return (schemaName, name) -> schemaName == null
                ? findReferencedRelation(catalog, view, name)
                : SearchPath.findInSchema(catalog, schemaName, name);
    }

    private static @Nullable Relation findReferencedRelation(Catalog catalog, ViewDefinition view, String name) {
        Relation builtIn = SearchPath.findInSchema(catalog, PgCatalog.SCHEMA_NAME, name);
        if (builtIn != null) {
            return builtIn;
        }
        for (int relationId : view.referencedRelationIds()) {
            TableDefinition table = catalog.tables().get(relationId);
            if (table != null && table.schema().name().equals(name)) {
                return SearchPath.findInSchema(catalog, table.schema().schemaName(), name);
            }
            ViewDefinition referencedView = catalog.views().get(relationId);
            if (referencedView != null && referencedView.name().equals(name)) {
                return SearchPath.findInSchema(catalog, referencedView.schemaName(), name);
            }
        }
        return new SearchPath(SearchPath.BUILT_IN_SCHEMA_NAMES).findRelation(catalog, null, name);
    }
}
