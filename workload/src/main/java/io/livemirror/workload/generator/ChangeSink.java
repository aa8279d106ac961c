package io.livemirror.workload.generator;

import io.livemirror.workload.model.Column;
import io.livemirror.workload.model.Table;

/** Receives the change log of one source, on one thread at a time. */
public interface ChangeSink {
    /** Ignores all changes. A generator does not compute row values for it. */
    ChangeSink DISCARD = new ChangeSink() {
        @Override
        public void beginTransaction(long sequence, long commitMicros) {}

        @Override
        public void addChange(ChangeType type, Table table, long[] row) {}

        @Override
        public void commitTransaction() {}

        @Override
        public void sendHeartbeat(long timestampMicros) {}
    };

    void beginTransaction(long sequence, long commitMicros);

    /** Adds a change. {@code row} is valid only during the call. An update can have {@link Column#OMITTED} values, and never changes the key. */
    void addChange(ChangeType type, Table table, long[] row);

    void commitTransaction();

    /** States that all transactions at or below {@code timestampMicros} were added, and sends what is buffered. */
    void sendHeartbeat(long timestampMicros);
}
