package io.livemirror.execution.function;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a function or operator.
 *
 * @param strict whether a null argument gives a null result, or no rows
 * @param kernelFactory null for a set-returning function, and for an overload that is known but not supported
 * @param rowGenerator the implementation of a set-returning function
 */
public record FunctionDefinition(
        Signature signature,
        Volatility volatility,
        boolean strict,
        Kernel.@Nullable Factory kernelFactory,
        @Nullable RowGenerator rowGenerator) {
    /** What a result depends on besides the arguments. */
    public enum Volatility {
        /** Nothing but the time zone, and that only if the call involves a timestamptz. */
        DETERMINISTIC,
        /** The session, which does not change during a statement. */
        SESSION,
        /** Each call may give a new result. */
        VOLATILE,
        /** Each call may give a new result, or change the session. */
        VOLATILE_SESSION;

        public boolean isVolatile() {
            return this == VOLATILE || this == VOLATILE_SESSION;
        }

        public boolean readsSession() {
            return this == SESSION || this == VOLATILE_SESSION;
        }
    }

    /** Produces the rows of a set-returning function. A row of several columns is an {@code Object[]}. */
    @FunctionalInterface
    public interface RowGenerator {
        Iterator<?> generateRows(Arguments arguments);
    }
}
