package io.livemirror.workload.generator;

/** What a change does to a row. */
public enum ChangeType {
    INSERT,
    UPDATE,
    DELETE
}
