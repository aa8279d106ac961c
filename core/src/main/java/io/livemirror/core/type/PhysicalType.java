package io.livemirror.core.type;

/** How the values of a type are held in vectors, batches and files. */
public enum PhysicalType {
    /** One {@code long} per value. */
    LONG,
    /** A byte string per value. */
    BYTES
}
