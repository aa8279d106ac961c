package io.livemirror.execution.expression;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.type.TypeKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** The session values that stable functions read. A fragment that runs beside the data has only the time zone. */
public interface EvaluationContext {
    EvaluationContext UTC = ofTimeZone(ZoneOffset.UTC);

    static EvaluationContext ofTimeZone(ZoneId timeZone) {
        return () -> timeZone;
    }

    ZoneId getTimeZone();

    /** Returns the value of {@code now()}. */
    default long getTransactionTimestampMicros() {
        throw createUnavailable("the transaction timestamp");
    }

    default long getStatementTimestampMicros() {
        return getTransactionTimestampMicros();
    }

    /** Returns the value of {@code snapshot_timestamp()}, or null if the statement has no snapshot. */
    default @Nullable Long findSnapshotTimestampMicros() {
        throw createUnavailable("the snapshot timestamp");
    }

    /** Returns the value of {@code late_sources()}, or null if the statement has no snapshot. */
    default @Nullable String findLateSources() {
        throw createUnavailable("the list of late sources");
    }

    /** Returns the value of the statement parameter with the 0-based {@code index}. */
    default Literal getParameter(int index) {
        throw createUnavailable("parameter $" + (index + 1));
    }

    default Literal getOuterValue(int id) {
        throw createUnavailable("outer reference " + id);
    }

    /** Returns the setting's value as SHOW prints it, or null if there is no such setting. */
    default @Nullable String findSetting(String name) {
        throw createUnavailable("setting " + name);
    }

    /** Returns the OID that {@code 'name'::regclass} or another OID alias {@code kind} refers to, or fails. */
    default long resolveObjectOid(TypeKind kind, String name) {
        throw createUnavailable("a cast to " + kind.getSqlName());
    }

    /** Returns the name that an OID alias {@code kind} prints for {@code oid}, or null if there is no such object. */
    default @Nullable String findObjectName(TypeKind kind, long oid) {
        throw createUnavailable("a cast to " + kind.getSqlName());
    }

    /** Undoes what a failed attempt of the statement did to its session, before the next attempt. Fails if that is impossible. */
    default void undoSideEffects() {}

    /** Returns the session object that a function provider's functions need, such as the catalog. */
    default <T> T getService(Class<T> serviceClass) {
        throw createUnavailable("a session function");
    }

    private static LivemirrorException createUnavailable(String value) {
        return LivemirrorException.createUnsupported(value + " outside the session's node");
    }
}
