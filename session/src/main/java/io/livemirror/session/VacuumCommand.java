package io.livemirror.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.cluster.erasure.Erasure;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.definition.security.Privileges;
import io.livemirror.query.TransactionSnapshot;
import io.livemirror.sql.ast.QualifiedName;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.relation.Relation;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Runs VACUUM FULL, and tells the client what it waits for. */
record VacuumCommand(SessionState state, QueryRunner queries) {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long NOTICE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    String runVacuum(Statement.VacuumFull vacuum) {
        state.transaction.requireNoBlock("VACUUM");
        Catalog catalog = state.transaction.prepareDefinition();
        if (!state.getCurrentRole().administrator()) {
            throw Privileges.createDenial("VACUUM FULL, which only a superuser can run");
        }
        if (!catalog.features().hasLevel3()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "VACUUM FULL needs feature level 3; upgrade every node first");
        }
        Set<Integer> tableIds = vacuum.tables().isEmpty()
                ? catalog.tables().keySet()
                : vacuum.tables().stream()
                        .map(name -> resolveTable(catalog, name))
                        .collect(Collectors.toSet());
        long timestampMicros;
        try (TransactionSnapshot pin = state.service.environment.gateway().createTransactionSnapshot()) {
            timestampMicros = queries.pinAllSources(pin);
        }
        try {
            waitForErasure(state.service.environment.erasures().createErasure(tableIds, timestampMicros));
        } catch (IOException e) {
            throw new LivemirrorException(SqlState.IO_ERROR, "cannot ask the nodes to erase rows: " + e, e);
        }
        state.reportSnapshot(OptionalLong.of(timestampMicros), true);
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

    private int resolveTable(Catalog catalog, QualifiedName name) {
        Relation relation = state.getSearchPath().findRelation(catalog, name.schemaName(), name.name());
        if (relation == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
        }
        if (!(relation instanceof Relation.MirroredTable table) || table.isWritable()) {
            throw LivemirrorException.createUnsupported(
                    "VACUUM FULL of \"%s\", which is not a mirrored table,".formatted(name));
        }
        return table.schema().id();
    }
}
