package io.livemirror.connector.kafka;

import io.livemirror.connector.mysql.schema.MysqlTable;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What has happened to the names in a MySQL table since a snapshot. It is saved with the table, because a gap in the stream discards the
 * tracker's state. It occupies one key of {@link PublishedTable#versions}, where a new key reloads nothing; NUL separates its fields, of which the third is unused.
 *
 * @param snapshotMillis the start of that snapshot. A session that loads it again also applies the statements again.
 * @param identity {@link TableSuccession}'s identity of the table in that snapshot
 * @param columnNames by mirrored name, the present name of each column that still exists, in the present order
 */
record TableLineage(long snapshotMillis, String identity, SequencedMap<String, String> columnNames) {
    private static final String KEY_PREFIX = "lineage\0";

    static @Nullable TableLineage findLineage(PublishedTable table) {
        return table.versions().keySet().stream()
                .filter(key -> key.startsWith(KEY_PREFIX))
                .map(key ->
                        parseFields(List.of(key.substring(KEY_PREFIX.length()).split("\0", -1))))
                .findFirst()
                .orElse(null);
    }

    /** Returns the lineage of {@code table}, or an initial one for the snapshot that started at {@code snapshotMillis}. */
    static TableLineage getLineage(PublishedTable table, long snapshotMillis) {
        TableLineage saved = findLineage(table);
        return saved != null
                ? saved
                : new TableLineage(snapshotMillis, table.membership(), new LinkedHashMap<>()).withColumnsOf(table);
    }

    /** Returns {@code table} with {@code lineage}, or without any if that is null. */
    static PublishedTable replaceLineage(PublishedTable table, @Nullable TableLineage lineage) {
        Map<String, String> versions = new HashMap<>(table.versions());
        versions.keySet().removeIf(key -> key.startsWith(KEY_PREFIX));
        if (lineage != null) {
            versions.put(lineage.formatKey(), "");
        }
        return TopicTables.createTable(
                table, table.columns(), table.keyNames(), table.keyProblem(), table.unpublishedNames(), versions);
    }

    /** Returns this lineage for {@code table}, whose columns have their present names. */
    TableLineage withColumnsOf(PublishedTable table) {
        SequencedMap<String, String> names = new LinkedHashMap<>();
        table.columns().forEach(column -> names.put(column.name(), column.name()));
        return new TableLineage(snapshotMillis, identity, names);
    }

    /** {@code newNames} has the columns that a statement has kept, in their new order, by former name. */
    TableLineage applyStatement(SequencedMap<String, String> newNames) {
        Map<String, String> mirroredNames = new HashMap<>();
        columnNames.forEach((mirroredName, name) -> mirroredNames.put(foldName(name), mirroredName));
        SequencedMap<String, String> names = new LinkedHashMap<>();
        newNames.forEach((formerName, name) -> {
            String mirroredName = mirroredNames.get(foldName(formerName));
            if (mirroredName != null) {
                names.put(mirroredName, MysqlTable.truncateName(name));
            }
        });
        return new TableLineage(snapshotMillis, identity, names);
    }

    private String formatKey() {
        return columnNames.entrySet().stream()
                .map(entry -> "\0" + entry.getKey() + "\0" + entry.getValue())
                .collect(Collectors.joining("", KEY_PREFIX + snapshotMillis + "\0" + identity + "\0", ""));
    }

    private static TableLineage parseFields(List<String> fields) {
        SequencedMap<String, String> names = new LinkedHashMap<>();
        for (int index = 3; index < fields.size(); index += 2) {
            names.put(fields.get(index), fields.get(index + 1));
        }
        return new TableLineage(Long.parseLong(fields.get(0)), fields.get(1), names);
    }

    private static String foldName(String name) {
        return MysqlTable.truncateName(name).toLowerCase(Locale.ROOT);
    }
}
