package io.livemirror.definition.relation;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RowSecurity;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.catalog.Workspaces;
import io.livemirror.catalog.WritableTable;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.definition.setting.Settings;
import io.livemirror.sql.ast.ExpressionNode.Constant;
import io.livemirror.sql.ast.ExpressionNode.ConstantKind;
import io.livemirror.sql.parser.SqlParser;
import io.livemirror.sql.pgcatalog.DatabaseMetadata;
import io.livemirror.sql.pgcatalog.PgCatalog;
import io.livemirror.sql.pgcatalog.RelationMetadata;
import io.livemirror.sql.pgcatalog.RelationMetadata.Attribute;
import io.livemirror.system.SystemTables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes a catalog for pg_catalog, and keeps the latest description. Thread-safe. */
public final class MetadataCache {
    private static final Pattern POLICY_QUERY_PATTERN =
            Pattern.compile("(?s)^SELECT FROM (?:\"[^\"]*\"|[^\" ])+ WHERE \\((.*)\\)$");

    private record Entry(Catalog catalog, DatabaseMetadata metadata) {}

    private volatile @Nullable Entry latest;

    /** Returns the catalog id of the object with {@code oid}, or 0 for a built-in relation. */
    public static int getObjectId(long oid) {
        return (int) Math.max((oid - DatabaseMetadata.DATABASE_OID) / RelationMetadata.OID_COUNT, 0);
    }

    public DatabaseMetadata getMetadata(Catalog catalog) {
        Entry entry = latest;
        if (entry == null || !entry.catalog.equals(catalog)) {
            entry = new Entry(catalog, describeCatalog(catalog));
            latest = entry;
        }
        return entry.metadata;
    }

    static long getOid(int objectId) {
        return DatabaseMetadata.DATABASE_OID + (long) objectId * RelationMetadata.OID_COUNT;
    }

    private static DatabaseMetadata describeCatalog(Catalog catalog) {
        List<RelationMetadata> relations = new ArrayList<>();
        AccessLists access = new AccessLists(catalog);
        PgCatalog.RELATIONS.values().forEach(relation -> relations.add(relation.getMetadata()));
        SystemTables.RELATIONS.values().forEach(relation -> relations.add(relation.getMetadata()));
        List<SourceDefinition> activeSources = catalog.sources().values().stream()
                .filter(source -> !source.staged())
                .toList();
        catalog.tables().values().stream()
                .filter(table ->
                        !catalog.bindings().getOrigin(table.schema().id()).isHiddenFrom(activeSources))
                .forEach(table ->
                        relations.add(describeTable(catalog, HiddenColumns.removeFrom(table.schema()), access)));
        catalog.getWorkspaces()
                .tables()
                .values()
                .forEach(table -> relations.add(describeTable(catalog, table.getSchema(), access)));
        catalog.views().values().stream()
                .filter(view -> !view.schemaName().equals(WritableTable.QUERY_SCHEMA_NAME)
                        && !view.schemaName().equals(RowSecurity.SCHEMA_NAME))
                .forEach(view -> relations.add(describeView(catalog, view, access)));
        return new DatabaseMetadata(
                Catalog.DEFAULT_NAME,
                Stream.concat(SearchPath.BUILT_IN_SCHEMA_NAMES.stream(), catalog.schemaNames().stream())
                        .toList(),
                relations,
                catalog.roles().values().stream()
                        .filter(role -> role.id() != RoleDefinition.PUBLIC_ID)
                        .map(role -> describeRole(catalog, role))
                        .toList(),
                access.describeSchemas(),
                access.describeDefaults());
    }

    private static RelationMetadata describeTable(Catalog catalog, TableSchema table, AccessLists access) {
        WritableTable writable = catalog.getWorkspaces().tables().get(table.id());
        List<Attribute> attributes = table.columns().stream()
                .map(column -> writable == null
                        ? new Attribute(column.name(), column.type(), column.nullable(), column.defaultText())
                        : describeWritableColumn(
                                column, writable.defaultExpressions().getOrDefault(column.id(), "NULL")))
                .toList();
        List<Integer> keyNumbers = Arrays.stream(table.findKeyColumnIndexes())
                .mapToObj(index -> index + 1)
                .toList();
        RowSecurity security = catalog.getAccess().getRowSecurity(table.id());
        ViewDefinition query = writable == null ? null : catalog.views().get(writable.viewId());
        List<RelationMetadata.Index> indexes = catalog.listIndexes(table.id()).stream()
                .map(index -> new RelationMetadata.Index(
                        index.name(),
                        index.isUnique(),
                        index.columnIds().stream()
                                .map(id -> table.columns()
                                        .get(table.findColumnIndex(id))
                                        .name())
                                .toList()))
                .toList();
        return new RelationMetadata(
                getOid(table.id()),
                table.schemaName(),
                table.name(),
                attributes,
                keyNumbers,
                query == null ? null : query.queryText(),
                query == null ? List.of() : listReferencedOids(query),
                access.describeRelation(table.id()),
                new RelationMetadata.Details(
                        writable != null,
                        query != null,
                        collectComments(catalog, table.id(), id -> table.findColumnIndex(id) + 1),
                        indexes,
                        security.isEnabled(),
                        security.isForced(),
                        security.policies().stream()
                                .map(policy -> describePolicy(catalog, policy))
                                .toList()));
    }

    private static Attribute describeWritableColumn(ColumnSchema column, String defaultSql) {
        if (SqlParser.parseDefault(defaultSql) instanceof Constant constant
                && (constant.kind() == ConstantKind.NULL || constant.kind() == ConstantKind.STRING)) {
            return new Attribute(
                    column.name(),
                    column.type(),
                    column.nullable(),
                    constant.kind() == ConstantKind.NULL ? null : constant.text(),
                    null);
        }
        return new Attribute(column.name(), column.type(), column.nullable(), null, defaultSql);
    }

    private static RelationMetadata.Policy describePolicy(Catalog catalog, RowSecurity.Policy policy) {
        return new RelationMetadata.Policy(
                getOid(policy.viewId()),
                policy.name(),
                policy.isPermissive(),
                policy.isForAllCommands(),
                policy.roleIds().stream()
                        .map(id -> id == RoleDefinition.PUBLIC_ID ? 0 : getOid(id))
                        .toList(),
                policy.roleIds().stream()
                        .map(id -> catalog.roles()
                                .getOrDefault(id, RoleDefinition.EMPTY_PUBLIC)
                                .name())
                        .sorted()
                        .toList(),
                formatCondition(catalog, policy));
    }

    private static String formatCondition(Catalog catalog, RowSecurity.Policy policy) {
        try {
            String query = CatalogLookup.formatCurrentText(
                    catalog, Objects.requireNonNull(catalog.views().get(policy.viewId())));
            return POLICY_QUERY_PATTERN.matcher(query).replaceFirst("$1");
        } catch (LivemirrorException e) {
            rethrowStatementFailure(e);
            return policy.conditionText();
        }
    }

    /** A failure of the calling statement says nothing about a view, and must not be cached. */
    private static void rethrowStatementFailure(LivemirrorException failure) {
        ThreadBudget.checkCancellation();
        if (failure.getSqlState() == SqlState.OUT_OF_MEMORY || failure.getSqlState() == SqlState.QUERY_CANCELED) {
            throw failure;
        }
    }

    private static List<Long> listReferencedOids(ViewDefinition view) {
        return view.referencedRelationIds().stream().map(MetadataCache::getOid).toList();
    }

    /** {@code attributeNumbers} maps a column's id to its number, or to 0 if it has been dropped. */
    private static Map<Integer, String> collectComments(
            Catalog catalog, int relationId, IntUnaryOperator attributeNumbers) {
        Map<Integer, String> comments = new TreeMap<>();
        for (Workspaces.Comment comment : catalog.getWorkspaces().comments()) {
            if (comment.relationId() == relationId
                    && (comment.columnId() == 0 || attributeNumbers.applyAsInt(comment.columnId()) > 0)) {
                comments.put(attributeNumbers.applyAsInt(comment.columnId()), comment.text());
            }
        }
        return comments;
    }

    private static RelationMetadata describeView(Catalog catalog, ViewDefinition view, AccessLists access) {
        List<Attribute> attributes;
        try {
            attributes = CatalogLookup.bindViewColumns(catalog, view).stream()
                    .map(column -> new Attribute(column.name(), column.type(), true, null))
                    .toList();
        } catch (LivemirrorException e) {
            rethrowStatementFailure(e);
            // A source's schema change can invalidate a view. Queries on it report why; other relations stay listed.
            attributes = List.of();
        }
        return new RelationMetadata(
                getOid(view.id()),
                view.schemaName(),
                view.name(),
                attributes,
                List.of(),
                view.queryText(),
                listReferencedOids(view),
                access.describeRelation(view.id()),
                new RelationMetadata.Details(
                        false,
                        false,
                        collectComments(catalog, view.id(), id -> id),
                        List.of(),
                        false,
                        false,
                        List.of()));
    }

    private static DatabaseMetadata.Role describeRole(Catalog catalog, RoleDefinition role) {
        List<String> settings = role.settings().entrySet().stream()
                .map(entry -> entry.getKey() + "=" + Settings.decodeRoleValue(entry.getKey(), entry.getValue()))
                .sorted()
                .toList();
        return new DatabaseMetadata.Role(
                getOid(role.id()),
                role.name(),
                role.administrator(),
                role.canLogin(),
                settings,
                catalog.getAccess().memberships().stream()
                        .filter(entry -> entry.memberId() == role.id())
                        .map(entry -> getOid(entry.groupId()))
                        .toList());
    }
}
