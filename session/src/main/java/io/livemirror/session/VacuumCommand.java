package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.WritableTable;
import io.livemirror.cluster.erasure.Erasure;
import io.livemirror.cluster.erasure.ErasureScope;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.security.Privileges;
import io.livemirror.query.TransactionSnapshot;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.relation.Relation;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Runs VACUUM and ANALYZE. VACUUM FULL tells the client what it waits for. */
record VacuumCommand(SessionState state, QueryRunner queries) {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long NOTICE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    String runMaintenance(Statement.Maintenance statement) {
        if (statement.isVacuum()) {
            state.transaction.requireNoBlock("VACUUM");
        }
        Catalog catalog = state.transaction.prepareDefinition();
        statement.tables().forEach(name -> getRelation(catalog, name));
        return statement.isVacuum() ? "VACUUM" : "ANALYZE";
    }

    String runVacuum(Statement.VacuumFull vacuum) {
        state.transaction.requireNoBlock("VACUUM");
        Catalog catalog = state.transaction.prepareDefinition();
        ErasureScope scope = resolveScope(catalog, vacuum.tables());
        if (scope.coversSources() && !state.getCurrentRole().administrator()) {
            throw Privileges.createDenial("VACUUM FULL of mirrored tables, which only a superuser can run");
        }
        if (scope.coversSources()) {
            try (TransactionSnapshot pin = state.service.environment.gateway().createTransactionSnapshot()) {
                scope = scope.withTimestamp(queries.pinAllSources(pin));
            }
        }
        Erasure erasure = state.service.environment.erasures().createErasure(scope);
        try {
            waitForErasure(erasure);
        } catch (IOException e) {
            throw new LivemirrorException(SqlState.IO_ERROR, "cannot ask the nodes to erase rows: " + e, e);
        }
        state.reportSnapshot(
                scope.coversSources() ? OptionalLong.of(erasure.getTimestampMicros()) : OptionalLong.empty(), true);
        return "VACUUM";
    }

    private void waitForErasure(Erasure erasure) throws IOException {
        String reported = "";
        long reportedNanos = System.nanoTime();
        for (String obstacle = erasure.pollNodes(); obstacle != null; obstacle = erasure.pollNodes()) {
            if (!obstacle.equals(reported) && System.nanoTime() - reportedNanos >= NOTICE_INTERVAL_NANOS) {
                reported = obstacle;
                reportedNanos = System.nanoTime();
                state.sendNotice("VACUUM FULL is waiting: " + obstacle);
                state.receiver.onPause();
            }
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            try {
                state.activity.throwIfCancelled();
            } catch (LivemirrorException e) {
                throw new LivemirrorException(
                        e.getSqlState(), e.getMessage() + "; VACUUM FULL was waiting: " + obstacle, e);
            }
        }
    }

    private ErasureScope resolveScope(Catalog catalog, List<QualifiedName> names) {
        Set<Integer> tableIds = new HashSet<>(names.isEmpty() ? catalog.tables().keySet() : Set.of());
        Set<String> fileTags = new HashSet<>();
        for (QualifiedName name : names) {
            int tableId = resolveTable(catalog, name);
            WritableTable writable = catalog.getWorkspaces().tables().get(tableId);
            if (writable == null) {
                tableIds.add(tableId);
            } else if (new RoleRights(catalog, state.getCurrentRole())
                    .hasPrivilege(tableId, Grant.Privilege.MAINTAIN)) {
                fileTags.add(writable.formatFileTag());
            } else {
                throw Privileges.createDenial("table " + name.name());
            }
        }
        return new ErasureScope(names.isEmpty(), tableIds, 0, fileTags);
    }

    private Relation getRelation(Catalog catalog, QualifiedName name) {
        Relation relation = state.getSearchPath().findRelation(catalog, name.schemaName(), name.name());
        if (relation == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
        }
        return relation;
    }

    private int resolveTable(Catalog catalog, QualifiedName name) {
        if (!(getRelation(catalog, name) instanceof Relation.MirroredTable table)
                || table.schema().id() >= WritableTable.FIRST_TEMPORARY_ID) {
            throw LivemirrorException.createUnsupported(
                    "VACUUM FULL of \"%s\", which is not a persistent table,".formatted(name));
        }
        return table.schema().id();
    }
}
