package io.livemirror.connector.runtime.session;

import io.livemirror.connector.runtime.read.ChangeDecoder;
import io.livemirror.connector.runtime.read.RowDecoder;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.change.ChangeBatchBuilder;
import io.livemirror.protocol.change.ChangeRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Gives their large values to the rows that updates have moved into the loaded part of a table. A later chunk reads them again. */
final class RowCompleter {
    private static final int MAX_KEY_COUNT = 256;
    private static final int MAX_FAILED_ROUND_COUNT = 100;

    /** A row, and its updates that its snapshot lacks. */
    private record ReadRow(byte[] encodedRow, List<ChangeSpool.Change> updates) {}

    private final TableSchema schema;
    private final RowDecoder decoder;
    private final Set<List<String>> incompleteKeys;
    private final Map<List<String>, ReadRow> rowsByKey = new HashMap<>();
    private int failedRoundCount;

    RowCompleter(TableSchema schema, RowDecoder decoder, Set<List<String>> incompleteKeys) {
        this.schema = schema;
        this.decoder = decoder;
        this.incompleteKeys = incompleteKeys;
    }

    /** Returns the keys that the next chunk reads again. The caller holds the lock. */
    static List<List<String>> listNextKeys(Set<List<String>> incompleteKeys) {
        return incompleteKeys.stream().limit(MAX_KEY_COUNT).toList();
    }

    void addRow(List<String> key, byte[] encodedRow) {
        rowsByKey.put(key, new ReadRow(encodedRow, new ArrayList<>()));
    }

    /** Takes a change after the rows' snapshot, with its old and new key. A row that has moved again needs another round. */
    void recordChange(ChangeSpool.Change change, List<List<String>> keys) {
        ReadRow row = rowsByKey.get(keys.getFirst());
        if (row != null && change.type() == 'U' && keys.getFirst().equals(keys.getLast())) {
            row.updates.add(change);
        } else {
            keys.forEach(rowsByKey::remove);
        }
    }

    /** The caller holds the lock. If {@code isRequired}, the load has no other work left, and fails unless this progresses. */
    void completeRows(ChangeBatchBuilder batch, boolean isRequired) {
        int previousCount = incompleteKeys.size();
        ChangeRow values = new ChangeRow(schema);
        rowsByKey.forEach((key, row) -> {
            if (incompleteKeys.remove(key)) {
                decoder.decodeRow(row.encodedRow, values);
                batch.update(values, values);
                row.updates.forEach(update ->
                        Objects.requireNonNull(update.decoder()).decodeChange(update.type(), update.body(), batch));
            }
        });
        rowsByKey.clear();
        failedRoundCount = isRequired && incompleteKeys.size() == previousCount ? failedRoundCount + 1 : 0;
        if (failedRoundCount > MAX_FAILED_ROUND_COUNT) {
            throw ChangeDecoder.createIncompleteRowError();
        }
    }
}
