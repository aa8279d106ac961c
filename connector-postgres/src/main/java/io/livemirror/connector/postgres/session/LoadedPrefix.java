package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.source.KeyOrder;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.connector.postgres.source.SourceConnection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys up to {@link #lastKey} of a table that is loaded in chunks. The stream keeps their rows current. Callers hold the lock. */
final class LoadedPrefix {
    /** Empty if all keys are loaded. */
    final List<String> lastKey;

    /** The positions of the transactions that have changed {@link FollowedTable#incompleteKeys} since the last chunk. */
    final Set<Long> incompleteChangeLsns = new HashSet<>();

    private @Nullable KeyOrder order;
    private Map<List<String>, Boolean> testedKeys = Map.of();

    LoadedPrefix(List<String> lastKey) {
        this.lastKey = lastKey;
    }

    boolean hasTestedKeys(List<List<String>> keys) {
        return testedKeys.keySet().containsAll(keys);
    }

    /** Has the source compare {@code keys}, and forgets the earlier results. */
    void testKeys(SourceConnection connection, PublishedTable table, Set<List<String>> keys) throws SQLException {
        if (order == null) {
            order = new KeyOrder(connection, table);
        }
        testedKeys = order.testKeys(connection, new KeyOrder.Range(List.of(), lastKey), keys);
    }

    boolean containsKey(List<String> testedKey) {
        return Objects.requireNonNull(testedKeys.get(testedKey));
    }
}
