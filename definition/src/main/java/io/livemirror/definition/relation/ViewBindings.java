package io.livemirror.definition.relation;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.DataType;
import io.livemirror.sql.binder.ViewExpansion;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Records what the text of a view means, and follows that through later versions of the catalog. */
public final class ViewBindings {
    private static final Set<SqlState> INVALID_TEXT_STATES = EnumSet.of(
            SqlState.UNDEFINED_TABLE,
            SqlState.UNDEFINED_COLUMN,
            SqlState.AMBIGUOUS_COLUMN,
            SqlState.INVALID_COLUMN_REFERENCE);

    private ViewBindings() {}

    /** Returns the reference for one name of a view's text, which has resolved to {@code relation}. */
    static ViewBinding.Reference createReference(
            Catalog catalog,
            CatalogLookup.WrittenName name,
            Relation relation,
            List<Integer> relationIds,
            List<RelationRead> reads) {
        Set<String> usedNames = reads.stream()
                .filter(read -> !read.isThroughView() && read.relation().equals(relation))
                .flatMap(read -> read.columnNames().stream())
                .collect(Collectors.toSet());
        int relationId = SearchPath.getRelationId(catalog, relation);
        List<ViewBinding.Column> columns = listColumns(catalog, relation);
        TableDefinition table = catalog.tables().get(relationId);
        return new ViewBinding.Reference(
                name.schemaName(),
                name.name(),
                relationIds.indexOf(relationId),
                relation instanceof Relation.VirtualTable builtIn ? builtIn.schemaName() : null,
                columns.size(),
                table == null ? 0 : table.nextColumnId(),
                columns.stream()
                        .filter(column -> usedNames.contains(column.name()))
                        .toList());
    }

    private static List<ViewBinding.Column> listColumns(Catalog catalog, Relation relation) {
        List<ViewBinding.Column> columns = new ArrayList<>();
        switch (relation) {
            case Relation.MirroredTable table -> {
                // A connector's first connection after the upgrade to 0.3.0 corrects the types of text columns.
                boolean hasFinalTypes = table.isWritable()
                        || catalog.bindings()
                                .origins()
                                .containsKey(table.schema().id())
                        || catalog.sources().values().stream().allMatch(source -> source.origin() == null);
                for (ColumnSchema column : table.schema().columns()) {
                    boolean isTypeKnown =
                            hasFinalTypes || !column.type().getStoredType().equals(DataType.TEXT);
                    columns.add(ViewBinding.Column.of(
                            columns.size(), column.id(), column.name(), isTypeKnown ? column.type() : null));
                }
            }
            case Relation.View view ->
                CatalogLookup.bindViewColumns(
                                catalog, Objects.requireNonNull(catalog.findView(view.schemaName(), view.name())))
                        .forEach(column ->
                                columns.add(ViewBinding.Column.of(columns.size(), 0, column.name(), column.type())));
            case Relation.VirtualTable _ -> {}
        }
        return columns;
    }

    /** Returns {@code view} with a binding, which has the present meaning of its text unless it had one already. */
    public static ViewDefinition bindView(Catalog catalog, ViewDefinition view) {
        return view.binding() != null
                ? view
                : view.withBinding(new ViewBinding(null, 0, CatalogLookup.resolveReferences(catalog, view)));
    }

    /** Gives a binding to each view that was stored without one, if the cluster's feature level allows that. */
    public static void bindStoredViews(CatalogEditor editor) {
        Catalog catalog = editor.getCatalog();
        if (!hasUnboundViews(catalog)) {
            return;
        }
        for (ViewDefinition view : catalog.views().values()) {
            try {
                editor.putView(bindView(catalog, view));
            } catch (LivemirrorException exception) {
                // A source's DDL has made the text invalid. More DDL must not give it another meaning.
                if (INVALID_TEXT_STATES.contains(exception.getSqlState())) {
                    editor.putView(view.withBinding(new ViewBinding(null, 0, List.of())));
                }
            } catch (RuntimeException exception) {
                // A defect of the planner must not keep the node from starting.
                LoggerFactory.getLogger(ViewBindings.class).warn("Cannot bind view {}", view.name(), exception);
            }
        }
    }

    public static boolean hasUnboundViews(Catalog catalog) {
        return catalog.views().values().stream().anyMatch(view -> view.binding() == null);
    }

    /** Returns the relation that a name in the text of {@code view}, which has {@code binding}, refers to. */
    static @Nullable Relation findRelation(
            Catalog catalog, ViewDefinition view, ViewBinding binding, @Nullable String schemaName, String name) {
        ViewBinding.Reference reference = binding.findReference(schemaName, name);
        if (reference == null) {
            throw ViewExpansion.createOutdatedError("the definition of \"" + name + "\" has changed");
        }
        if (reference.builtInSchemaName() != null) {
            return SearchPath.findInSchema(catalog, reference.builtInSchemaName(), name);
        }
        int relationId = view.referencedRelationIds().get(reference.relationIndex());
        TableDefinition table = catalog.tables().get(relationId);
        if (table != null) {
            return SearchPath.createRelation(table);
        }
        WritableTable writable = catalog.getWorkspaces().tables().get(relationId);
        if (writable != null) {
            return SearchPath.createRelation(writable);
        }
        ViewDefinition inner = catalog.views().get(relationId);
        return inner == null ? null : createRelation(catalog, inner);
    }

    static Relation.View createRelation(Catalog catalog, ViewDefinition view) {
        ViewBinding binding = view.binding();
        if (binding != null) {
            binding = binding.withReferences(binding.references().stream()
                            .map(reference -> resolveColumns(catalog, view, reference))
                            .toList())
                    .withRenamedLabels(LabelResolver.resolveLabels(catalog, binding.renamedLabels()));
        }
        return new Relation.View(view.schemaName(), view.name(), view.columnNames(), view.queryText(), binding);
    }

    /** Returns {@code reference} with the id to read for each column. It keeps the sources' targets only if they disagree. */
    private static ViewBinding.Reference resolveColumns(
            Catalog catalog, ViewDefinition view, ViewBinding.Reference reference) {
        TableDefinition table = reference.relationIndex() < 0
                ? null
                : catalog.tables().get(view.referencedRelationIds().get(reference.relationIndex()));
        return table == null
                ? reference
                : reference.withColumns(reference.columns().stream()
                        .map(column -> resolveColumn(catalog, table.schema(), column))
                        .toList());
    }

    private static ViewBinding.Column resolveColumn(Catalog catalog, TableSchema table, ViewBinding.Column column) {
        if (column.backfillId() == null && column.sourceTargets().isEmpty()) {
            return column;
        }
        TableSchema visible = HiddenColumns.removeFrom(table);
        TableOrigin origin = catalog.bindings().getOrigin(table.id());
        Map<Integer, ViewBinding.Target> targets = new HashMap<>();
        for (SourceDefinition source : catalog.sources().values()) {
            if (origin.findBinding(source.id()) == null || (source.staged() && !origin.createdStaged())) {
                continue;
            }
            ViewBinding.Target target = column.getTarget(source.id());
            int id = target.backfillId() != null && visible.findColumnIndex(target.id()) < 0
                    ? target.backfillId()
                    : target.id();
            if (table.findColumnIndex(id) < 0) {
                return ViewBinding.Column.of(column.index(), 0, column.name(), column.type());
            }
            targets.put(source.id(), new ViewBinding.Target(id, null));
        }
        return column.withTargets(targets);
    }
}
