package io.livemirror.connector.postgres.session;

import io.livemirror.connector.postgres.decode.TextTuple;
import io.livemirror.connector.runtime.schema.TableMapping.Layout;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The large values that a batch's updates left unchanged, and so did not send. Each is in an earlier change of the batch,
 * or in the row that the mirror had before the batch.
 */
final class UnchangedValues {
    /** Reads the rows as they were before the batch. */
    @FunctionalInterface
    interface RowReader {
        /** Returns the texts of columns by key and {@code attnum}. It omits those that it cannot read exactly. */
        Map<List<String>, Map<Integer, String>> readRows(Set<List<String>> keys, Set<Integer> columnNumbers);
    }

    /** A row's key before the batch, which is empty for a new row, and the texts that the batch has sent for it so far. */
    private record RowVersion(List<String> storedKey, Map<Integer, String> sentTexts) {}

    private final List<RowVersion> versions = new ArrayList<>();
    private final Map<List<String>, Map<Integer, String>> storedRows;

    UnchangedValues(
            PublishedTable table,
            Layout layout,
            List<GeneratedColumns.Change> changes,
            Set<Integer> columnNumbers,
            RowReader reader) {
        List<Integer> numbers = layout.columnNumbers();
        List<Integer> keyIndexes = table.listKeyColumns().stream()
                .map(key -> numbers.indexOf(key.number()))
                .toList();
        TextTuple oldTuple = new TextTuple(numbers.size());
        TextTuple tuple = new TextTuple(numbers.size());
        Map<List<String>, RowVersion> latestVersions = new HashMap<>();
        Set<List<String>> missingKeys = new HashSet<>();
        Set<Integer> missingNumbers = new HashSet<>();
        for (GeneratedColumns.Change change : changes) {
            boolean hasOldTuple =
                    TextTuple.readChange(change.type(), change.body().duplicate(), oldTuple, tuple);
            List<String> oldKey =
                    change.type() == 'I' ? List.of() : (hasOldTuple ? oldTuple : tuple).readKey(keyIndexes);
            RowVersion previous = latestVersions.getOrDefault(oldKey, new RowVersion(oldKey, Map.of()));
            RowVersion version = new RowVersion(previous.storedKey, new HashMap<>(previous.sentTexts));
            for (int number : columnNumbers) {
                int index = numbers.indexOf(number);
                String text = tuple.findText(index);
                if (text != null) {
                    version.sentTexts.put(number, text);
                } else if (tuple.isUnchanged(index)
                        && !version.sentTexts.containsKey(number)
                        && !version.storedKey.isEmpty()) {
                    missingKeys.add(version.storedKey);
                    missingNumbers.add(number);
                }
            }
            latestVersions.put(tuple.readKey(keyIndexes), version);
            versions.add(version);
        }
        storedRows = missingKeys.isEmpty() ? Map.of() : reader.readRows(missingKeys, missingNumbers);
    }

    /** Returns the text of a column that the change at {@code changeIndex} left unchanged, or null if it is unknown. */
    @Nullable
    String findText(int changeIndex, int columnNumber) {
        RowVersion version = versions.get(changeIndex);
        String text = version.sentTexts.get(columnNumber);
        return text != null
                ? text
                : storedRows.getOrDefault(version.storedKey, Map.of()).get(columnNumber);
    }
}
