package io.livemirror.connector.kafka;

import io.livemirror.definition.setting.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The changes of a database for which Debezium's records lack the facts, so that the mirror has other rows and cannot notice. Some
 * apply to every connector, so only {@link #OPTION} creates a source. A source from before that option counts as having it.
 */
final class LossyRecords {
    static final String OPTION = "accept_lossy_records";

    /** A database that Debezium reads. */
    enum Database {
        POSTGRES(
                "PostgreSQL",
                "an array whose lower bound is not 1",
                "the TRUNCATE of a partition in the subtransaction that has created it, if its root exceeds the heartbeat's max_counted_pages",
                "DDL on a table that Debezium's role cannot read"),
        MYSQL(
                "MySQL",
                "an XA transaction that is rolled back after PREPARE, or prepared during a snapshot",
                "changes under a session's own binlog_format or binlog_row_value_options, or under a global value that no heartbeat has run with",
                "zero dates, and dates and binary strings inside JSON",
                "the NULLs that an ALTER TABLE outside strict mode replaces",
                "the values that a table copy changes in a session with its own time_zone or old_alter_table",
                "a change of columns in a version comment at the end of a statement",
                "the clauses of an ALTER TABLE that follow a string which ends in a backslash under NO_BACKSLASH_ESCAPES",
                "the values that OPTIMIZE TABLE changes, as in a virtual column under NO_BACKSLASH_ESCAPES");

        private final String productName;

        @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
        private final List<String> cases;

        Database(String productName, String... cases) {
            this.productName = productName;
            this.cases = List.of(cases);
        }
    }

    private LossyRecords() {}

    static boolean isAccepted(Map<String, String> options) {
        return Settings.parseBooleanOption(OPTION, options.getOrDefault(OPTION, "false"));
    }

    /** Lists the cases of {@code databases}, which are those that the topics can come from, and the alternatives. */
    static String describeCases(List<Database> databases) {
        List<String> lines = new ArrayList<>();
        lines.add(
                "Debezium's records lack the facts of these cases, after which queries return wrong rows without an error:");
        for (Database database : databases) {
            database.cases.forEach(text -> lines.add("- in %s, %s".formatted(database.productName, text)));
        }
        lines.add("- an unsafe setting of Debezium that is set and removed between two of the source's readings");
        lines.add("Use the direct connector, CREATE SOURCE ... %s, or accept these cases WITH (%s = true)"
                .formatted(
                        String.join(
                                " or ",
                                databases.stream()
                                        .map(database -> "FROM " + database.name())
                                        .toList()),
                        OPTION));
        return String.join("\n", lines);
    }
}
