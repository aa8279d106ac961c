package io.livemirror.workload.peer;

import io.livemirror.workload.generator.SourceGenerator;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** A database that mirrors the workload. Each table has one more column, {@code _source}, with the source's index. */
public interface Peer extends AutoCloseable {
    /** Opens a connection whose time zone is UTC. */
    Connection openConnection() throws SQLException;

    /** Creates the tables and bulk-loads the current rows of {@code sources}, which are in index order. */
    void loadRows(List<SourceGenerator> sources) throws SQLException;

    /** Creates the indexes with which changes find their rows. */
    void createIndexes() throws SQLException;

    /** Returns how many appliers should divide the sources among them. */
    int getApplierCount();

    /** Prepares {@code changes} while the applier's previous batch is being applied. */
    StagedChanges stageChanges(NetChanges changes) throws SQLException;

    @Override
    void close() throws SQLException;

    /** A batch that is ready to be applied. */
    @FunctionalInterface
    interface StagedChanges {
        /** Applies the batch within the open transaction of {@code connection}. */
        void applyChanges(Connection connection) throws SQLException;
    }
}
