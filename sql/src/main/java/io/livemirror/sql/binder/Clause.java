package io.livemirror.sql.binder;

import org.jspecify.annotations.Nullable;

/**
 * Where an expression appears, which decides the kinds of function that it may call.
 *
 * @param name as error messages show it
 * @param selectCalls null where aggregates are not allowed
 */
record Clause(String name, @Nullable SelectCalls selectCalls, boolean allowsWindows, boolean allowsSets) {
    static final Clause CONSTANT = ofScalar("a constant expression");

    static Clause ofScalar(String name) {
        return new Clause(name, null, false, false);
    }
}
