package io.livemirror.connector.trino;

import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.ConstraintApplicationResult;
import io.trino.spi.connector.LimitApplicationResult;
import io.trino.spi.connector.RelationColumnsMetadata;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.statistics.Estimate;
import io.trino.spi.statistics.TableStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes relations to Trino's planner, and accepts the conditions and limits that it pushes down. */
final class LivemirrorMetadata implements ConnectorMetadata {
    private final RelationCatalog catalog;
    private final QuerySnapshots snapshots;

    LivemirrorMetadata(RelationCatalog catalog, QuerySnapshots snapshots) {
        this.catalog = catalog;
        this.snapshots = snapshots;
    }

    @Override
    public List<String> listSchemaNames(ConnectorSession session) {
        return catalog.listSchemaNames();
    }

    @Override
    public List<SchemaTableName> listTables(ConnectorSession session, Optional<String> schemaName) {
        return catalog.listRelations().stream()
                .map(RemoteRelation::toTrinoName)
                .filter(name -> schemaName.map(name.getSchemaName()::equals).orElse(true))
                .distinct()
                .toList();
    }

    @Override
    public Iterator<RelationColumnsMetadata> streamRelationColumns(
            ConnectorSession session, Optional<String> schemaName, UnaryOperator<Set<SchemaTableName>> relationFilter) {
        return relationFilter.apply(Set.copyOf(listTables(session, schemaName))).stream()
                .flatMap(name -> Stream.ofNullable(findUnambiguousScan(name)))
                .map(scan -> getTableMetadata(session, scan))
                .map(table -> RelationColumnsMetadata.forTable(table.getTable(), table.getColumns()))
                .iterator();
    }

    @Override
    public @Nullable ConnectorTableHandle getTableHandle(
            ConnectorSession session,
            SchemaTableName name,
            Optional<ConnectorTableVersion> startVersion,
            Optional<ConnectorTableVersion> endVersion) {
        if (startVersion.isPresent() || endVersion.isPresent()) {
            throw new TrinoException(StandardErrorCode.NOT_SUPPORTED, "Livemirror keeps no past versions of " + name);
        }
        return catalog.findScan(name);
    }

    @Override
    public ConnectorTableMetadata getTableMetadata(ConnectorSession session, ConnectorTableHandle table) {
        TableScan scan = (TableScan) table;
        return new ConnectorTableMetadata(
                scan.relation().toTrinoName(),
                scan.columns().stream().map(RelationColumn::toMetadata).toList());
    }

    @Override
    public Map<String, ColumnHandle> getColumnHandles(ConnectorSession session, ConnectorTableHandle table) {
        return ((TableScan) table).columns().stream().collect(Collectors.toMap(RelationColumn::name, column -> column));
    }

    @Override
    public ColumnMetadata getColumnMetadata(ConnectorSession session, ConnectorTableHandle table, ColumnHandle column) {
        return ((RelationColumn) column).toMetadata();
    }

    @Override
    public TableStatistics getTableStatistics(ConnectorSession session, ConnectorTableHandle table) {
        RemoteRelation relation = ((TableScan) table).relation();
        return relation.isView() || relation.estimatedRowCount() <= 0
                ? TableStatistics.empty()
                : TableStatistics.builder()
                        .setRowCount(Estimate.of(relation.estimatedRowCount()))
                        .build();
    }

    @Override
    public Optional<ConstraintApplicationResult<ConnectorTableHandle>> applyFilter(
            ConnectorSession session, ConnectorTableHandle table, Constraint constraint) {
        TableScan filtered = ((TableScan) table).addCondition(constraint.getSummary());
        if (filtered.equals(table)) {
            return Optional.empty();
        }
        TupleDomain<ColumnHandle> remaining = constraint
                .getSummary()
                .filter((column, domain) -> !domain.contains(filtered.findDomain((RelationColumn) column)));
        return Optional.of(new ConstraintApplicationResult<>(filtered, remaining, constraint.getExpression(), false));
    }

    @Override
    public Optional<LimitApplicationResult<ConnectorTableHandle>> applyLimit(
            ConnectorSession session, ConnectorTableHandle table, long limit) {
        TableScan scan = (TableScan) table;
        if (scan.limit().isPresent() && scan.limit().getAsLong() <= limit) {
            return Optional.empty();
        }
        // Each split returns up to the limit, so Trino still applies it.
        return Optional.of(new LimitApplicationResult<>(
                new TableScan(scan.relation(), scan.columns(), scan.predicate(), OptionalLong.of(limit)),
                false,
                false));
    }

    @Override
    public void cleanupQuery(ConnectorSession session) {
        snapshots.releaseSnapshot(session.getQueryId());
    }

    /** One relation that Trino cannot name must not hide the columns of the others. */
    private @Nullable TableScan findUnambiguousScan(SchemaTableName name) {
        try {
            return catalog.findScan(name);
        } catch (TrinoException e) {
            if (e.getErrorCode().equals(StandardErrorCode.AMBIGUOUS_NAME.toErrorCode())) {
                return null;
            }
            throw e;
        }
    }
}
