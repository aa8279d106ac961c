package io.livemirror.definition.relation;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.cluster.catalog.ViewDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.NamedType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.pgcatalog.PgCatalog;
import io.livemirror.sql.planner.CachingQueryPlanner;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.Relation.Column;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.RelationStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Shows one catalog version to the planner.
 *
 * <p>An unqualified name in a view means what it meant when the view was created, whatever the reader's search path:
 * it is the first of the view's referenced relations with that name.
 */
public final class CatalogLookup implements RelationLookup {
    private static final RelationStatistics NO_STATISTICS = new RelationStatistics(0, Map.of());

    private final Catalog catalog;
    private final NameResolver resolver;
    private final IntFunction<RelationStatistics> statistics;

    @FunctionalInterface
    private interface NameResolver {
        @Nullable
        Relation findRelation(@Nullable String schemaName, String name);
    }

    /** The columns of a view's query, and the relations that it names: those without a schema first. */
    public record ViewBody(List<Column> columns, List<Integer> relationIds) {}

    public CatalogLookup(Catalog catalog, SearchPath searchPath, IntFunction<RelationStatistics> statistics) {
        this(catalog, (schemaName, name) -> searchPath.findRelation(catalog, schemaName, name), statistics);
    }

    private CatalogLookup(Catalog catalog, NameResolver resolver, IntFunction<RelationStatistics> statistics) {
        this.catalog = catalog;
        this.resolver = resolver;
        this.statistics = statistics;
    }

    /** Returns a lookup in which a reference table that a query names has the rows of all sources. */
    public CatalogLookup ignoreReferenceSources() {
        return new CatalogLookup(
                catalog,
                (schemaName, name) -> {
                    Relation relation = findRelation(schemaName, name);
                    return relation instanceof Relation.MirroredTable table
                            ? new Relation.MirroredTable(table.schema(), table.shardKeyColumnIds(), null)
                            : relation;
                },
                statistics);
    }

    public static ViewBody bindViewBody(Catalog catalog, SearchPath searchPath, Statement.Select select) {
        List<Integer> relationIds = new ArrayList<>();
        NameResolver recorder = (schemaName, name) -> {
            Relation relation = searchPath.findRelation(catalog, schemaName, name);
            if (relation != null) {
                relationIds.add(
                        schemaName == null ? 0 : relationIds.size(), SearchPath.getRelationId(catalog, relation));
            }
            return relation;
        };
        List<Column> columns = bindColumns(select, new CatalogLookup(catalog, recorder, _ -> NO_STATISTICS));
        return new ViewBody(
                columns, relationIds.stream().filter(id -> id != 0).distinct().toList());
    }

    /** Returns the columns of a view's query. With {@code *} there can be more now than the view has. */
    public static List<Column> bindQueryColumns(Catalog catalog, ViewDefinition view) {
        return bindColumns(
                SqlParser.parseSelect(view.queryText()), createViewLookup(catalog, view, _ -> NO_STATISTICS));
    }

    public static List<Column> bindViewColumns(Catalog catalog, ViewDefinition view) {
        List<Column> columns = bindQueryColumns(catalog, view);
        return IntStream.range(0, Math.min(columns.size(), view.columnNames().size()))
                .mapToObj(index -> new Column(
                        view.columnNames().get(index), columns.get(index).type()))
                .toList();
    }

    @Override
    public @Nullable Relation findRelation(@Nullable String schemaName, String name) {
        return resolver.findRelation(schemaName, name);
    }

    /** A name without a schema may be in any schema, so that it means the same in a view as in the session that created it. */
    @Override
    public @Nullable DataType findSourceType(@Nullable String schemaName, String name) {
        List<DataType> matches = catalog.tables().values().stream()
                .flatMap(table -> table.schema().columns().stream())
                .map(column ->
                        column.type().kind() == TypeKind.ARRAY ? column.type().getElementType() : column.type())
                .filter(type -> type.details() instanceof NamedType named
                        ? named.hasName(schemaName, name)
                        : type.kind() == TypeKind.MONEY && name.equals("money"))
                .distinct()
                .toList();
        if (matches.size() > 1) {
            throw LivemirrorException.createUnsupported(
                    "naming type \"" + name + "\", which has different definitions in the mirrored tables,");
        }
        return matches.isEmpty() ? null : matches.getFirst();
    }

    @Override
    public RelationLookup getViewLookup(Relation.View view) {
        return createViewLookup(
                catalog, Objects.requireNonNull(catalog.findView(view.schemaName(), view.name())), statistics);
    }

    @Override
    public RelationStatistics getStatistics(int tableId) {
        return statistics.apply(tableId);
    }

    @Override
    public int getSourceCount() {
        return catalog.sources().size();
    }

    private static List<Column> bindColumns(Statement.Select select, RelationLookup lookup) {
        return new CachingQueryPlanner()
                .planQuery("", select, List.of(), lookup)
                .columns();
    }

    private static CatalogLookup createViewLookup(
            Catalog catalog, ViewDefinition view, IntFunction<RelationStatistics> statistics) {
        NameResolver resolver = (schemaName, name) -> schemaName == null
                ? findReferencedRelation(catalog, view, name)
                : SearchPath.findInSchema(catalog, schemaName, name);
        return new CatalogLookup(catalog, resolver, statistics);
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
