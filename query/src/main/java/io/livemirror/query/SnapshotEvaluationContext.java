package io.livemirror.query;

import io.livemirror.core.type.TypeKind;
import io.livemirror.execution.expression.DeferredEffects;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.expression.Literal;
import io.livemirror.execution.scheduler.QueryTask;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** A session's values, with the query's snapshot, its task for functions that block, and its deferred subqueries. */
record SnapshotEvaluationContext(
        EvaluationContext session, @Nullable ResultSnapshot snapshot, QueryTask task, DeferredEffects deferredEffects)
        implements EvaluationContext {
    @Override
    public @Nullable Long findSnapshotTimestampMicros() {
        return snapshot == null ? null : snapshot.timestamps().snapshotMicros();
    }

    @Override
    public @Nullable String findLateSources() {
        return snapshot == null ? null : snapshot.formatLateSources();
    }

    @Override
    public ZoneId getTimeZone() {
        return session.getTimeZone();
    }

    @Override
    public long getTransactionTimestampMicros() {
        return session.getTransactionTimestampMicros();
    }

    @Override
    public long getStatementTimestampMicros() {
        return session.getStatementTimestampMicros();
    }

    @Override
    public Literal getParameter(int index) {
        return session.getParameter(index);
    }

    @Override
    public @Nullable String findSetting(String name) {
        return session.findSetting(name);
    }

    @Override
    public long resolveObjectOid(TypeKind kind, String name) {
        return session.resolveObjectOid(kind, name);
    }

    @Override
    public @Nullable String findObjectName(TypeKind kind, long oid) {
        return session.findObjectName(kind, oid);
    }

    @Override
    public <T> T getService(Class<T> serviceClass) {
        if (serviceClass == DeferredEffects.class) {
            return serviceClass.cast(deferredEffects);
        }
        return serviceClass == QueryTask.class ? serviceClass.cast(task) : session.getService(serviceClass);
    }
}
