package io.livemirror.connector.kafka;

import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The column names that a MySQL table has after the records and statements that the source has read. While no record has shown them,
 * they occupy one key of {@link PublishedTable#versions}, as a {@link TableLineage} does. The table's next record removes that key.
 */
final class KnownColumns {
    private static final String KEY_PREFIX = "columns\0";

    private KnownColumns() {}

    static Set<String> listNames(PublishedTable table) {
        for (String key : table.versions().keySet()) {
            if (key.startsWith(KEY_PREFIX)) {
                return new TreeSet<>(List.of(key.substring(KEY_PREFIX.length()).split("\0", -1)));
            }
        }
        Set<String> names = new TreeSet<>(table.unpublishedNames());
        table.columns().stream().map(PublishedColumn::name).forEach(names::add);
        return names;
    }

    static PublishedTable replaceNames(PublishedTable table, Set<String> names) {
        Map<String, String> versions = new HashMap<>(table.versions());
        versions.keySet().removeIf(key -> key.startsWith(KEY_PREFIX));
        versions.put(KEY_PREFIX + String.join("\0", new TreeSet<>(names)), "");
        return TopicTables.createTable(
                table, table.columns(), table.keyNames(), table.keyProblem(), table.unpublishedNames(), versions);
    }

    /** The declared names before and after a statement also have the columns that Debezium's filters omit from the records. */
    static PublishedTable applyStatement(PublishedTable table, Set<String> previousNames, Set<String> nextNames) {
        Set<String> knownNames = listNames(table);
        Set<String> names = new TreeSet<>(nextNames);
        names.removeIf(name -> previousNames.contains(name) && !knownNames.contains(name));
        return replaceNames(table, names);
    }
}
