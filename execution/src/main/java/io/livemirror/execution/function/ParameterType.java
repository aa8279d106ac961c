package io.livemirror.execution.function;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.TypeNames;
import java.util.List;
import java.util.Locale;

/** A declared type in a function's signature. */
public sealed interface ParameterType {
    record Concrete(DataType type) implements ParameterType {}

    /** PostgreSQL's pseudo-types. Those named compatible are coerced to a common type; the others must agree. */
    enum Polymorphic implements ParameterType {
        ANY,
        ANYELEMENT,
        ANYNONARRAY,
        ANYENUM,
        ANYARRAY,
        ANYCOMPATIBLE,
        ANYCOMPATIBLEARRAY,
        /** No supported type is a range, but overloads that take one make a call with an untyped literal ambiguous. */
        ANYRANGE,
        ANYMULTIRANGE;

        public boolean isArray() {
            return this == ANYARRAY || this == ANYCOMPATIBLEARRAY;
        }

        public boolean isRange() {
            return this == ANYRANGE || this == ANYMULTIRANGE;
        }

        public boolean isCompatible() {
            return this == ANYCOMPATIBLE || this == ANYCOMPATIBLEARRAY;
        }
    }

    static ParameterType parse(String name) {
        return name.startsWith("any")
                ? Polymorphic.valueOf(name.toUpperCase(Locale.ROOT))
                : new Concrete(TypeNames.resolveType(name, List.of()));
    }

    /** Returns the actual type, given the type that the call's polymorphic parameters stand for. */
    default DataType resolveType(DataType elementType) {
        return switch (this) {
            case Concrete concrete -> concrete.type();
            case Polymorphic polymorphic -> polymorphic.isArray() ? DataType.ofArray(elementType) : elementType;
        };
    }
}
