package io.livemirror.workload.lookup;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A system whose selective reads are measured. */
public interface LookupTarget extends AutoCloseable {
    String getName();

    Connection openConnection(int clientIndex) throws SQLException;

    void loadRows(LookupData data) throws SQLException;

    /** Commits the updated {@code parcels} and the new {@code events} together. One thread calls it. */
    void applyChanges(List<List<@Nullable Object>> parcels, List<List<@Nullable Object>> events) throws SQLException;

    @Override
    void close() throws SQLException;
}
