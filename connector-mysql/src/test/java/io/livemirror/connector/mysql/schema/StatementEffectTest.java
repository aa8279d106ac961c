package io.livemirror.connector.mysql.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementEffectTest {
    private static final DeclaredTable TABLE = new DeclaredTable(
            List.of(
                    new DeclaredTable.Column("id", "INT", null, false, false),
                    new DeclaredTable.Column("amount", "DECIMAL(5,2) UNSIGNED", null, true, false),
                    new DeclaredTable.Column("body", "TEXT", "utf8mb4", false, false),
                    new DeclaredTable.Column("summary", "TEXT", "utf8", true, false),
                    new DeclaredTable.Column("legacy_text", "TEXT", "latin1", true, false)),
            List.of("id"),
            "utf8mb4",
            TableTraits.parseCreation("CREATE TABLE a (id int)", (_, _) -> TableTraits.UNKNOWN));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP TABLE A | [a] | [] | []
            DROP DATABASE shop | [a, b] | [] | []
            DROP TABLE other.a | [] | [] | []
            RENAME TABLE a TO c | [a] | [c] | []
            RENAME TABLE other.c TO c | [] | [c] | [c]
            ALTER TABLE a DROP PARTITION p | [] | [a] | []
            ALTER TABLE a EXCHANGE PARTITION p WITH TABLE b | [] | [a, b] | [a, b]
            ALTER TABLE a MODIFY amount decimal(5,1) | [] | [a] | []
            ALTER TABLE a MODIFY amount decimal(9,3), ADD INDEX (amount) | [] | [] | []
            ALTER TABLE a ADD token text DEFAULT (uuid()) | [] | [] | []
            ALTER TABLE a ADD path varchar(9) DEFAULT 'a\\\\b', DROP summary | [] | [] | []
            ALTER TABLE a MODIFY body text NULL | [] | [] | []
            ALTER TABLE a MODIFY body text NOT NULL COMMENT 'Markdown' | [] | [] | []
            ALTER TABLE a MODIFY summary text CHARACTER SET utf8mb3 | [] | [] | []
            ALTER TABLE a MODIFY legacy_text text | [] | [a] | []
            /*!40000 ALTER TABLE a DISABLE KEYS */ | [] | [] | []
            /*!40000 ALTER TABLE a ENABLE KEYS */ | [] | [] | []
            ALTER TABLE a ENABLE KEYS, MODIFY amount decimal(5,1) | [] | [a] | []
            TRUNCATE SHOP.a | [] | [a] | []
            CREATE TABLE c LIKE a | [] | [] | []
            """)
    void statementChangesOnlyItsTables(String sql, String removedNames, String changedNames, String filledNames) {
        StatementEffect effect = computeEffect(sql);
        assertThat(List.of(effect.removedNames(), effect.changedNames(), effect.filledNames()))
                .map(names -> new TreeSet<>(names).toString())
                .containsExactly(removedNames, changedNames, filledNames);
    }

    /** The last two values tell whether the table changes in a zone without and with repeated hours. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            extra int | ALTER TABLE a MODIFY amount bigint | false | true
            extra int | ALTER TABLE a ADD CHECK (amount > 0) | false | true
            extra int | ALTER TABLE a ADD FOREIGN KEY (amount) REFERENCES b (id) | false | true
            extra int | ALTER TABLE a ADD total int AS (amount * 2) STORED | false | true
            extra int | ALTER TABLE a MODIFY name varchar(64) | false | true
            extra int | ALTER TABLE a MODIFY name varchar(10) COLLATE utf8mb4_bin | false | true
            extra int | CREATE INDEX i ON a (amount) ALGORITHM = COPY | false | true
            extra int | ALTER TABLE a CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin | false | true
            extra int | ALTER TABLE a CONVERT TO CHARACTER SET latin1 | true | true
            extra int | ALTER TABLE a MODIFY name varchar(63) NOT NULL, ADD INDEX (name) | false | false
            extra int | ALTER TABLE a ADD seen_at datetime(6) DEFAULT now(6) FIRST | false | false
            extra int | ALTER TABLE a DROP extra, ENGINE = InnoDB | false | false
            extra int | CREATE INDEX i ON a (amount) | false | false
            extra int, FULLTEXT (name) | ALTER TABLE a DROP extra | false | true
            extra int, FULLTEXT (name) | ALTER TABLE a DROP extra, ALGORITHM = INPLACE | false | false
            extra int AS (length(name)) STORED | ALTER TABLE a MODIFY name varchar(10) CHARSET latin1 | true | true
            extra int AS (length(name)) STORED | ALTER TABLE a MODIFY name varchar(20) | false | false
            extra int AS (name = 'a') STORED | ALTER TABLE a CONVERT TO CHARSET utf8mb4 COLLATE utf8mb4_bin | true | true
            extra int AS (amount * 2) STORED | ALTER TABLE a MODIFY amount bigint | false | true
            extra int GENERATED ALWAYS AS (hour(`paid_at`)) STORED | ALTER TABLE a ADD CHECK (id > 0) | true | true
            extra int GENERATED ALWAYS AS (hour(`paid_at`)) STORED | ALTER TABLE a ADD note text | false | false
            extra int GENERATED ALWAYS AS (hour(`paid_at`)) STORED | CREATE INDEX i ON a (extra) | false | false
            extra int AS (length(concat(name, '\\n'))) STORED | ALTER TABLE a ADD CHECK (id > 0) | true | true
            extra int AS (length(concat(name, '\\n'))) STORED | ALTER TABLE a ADD note text | false | false
            extra int AS (length(concat(name, '\\n'))) | ALTER TABLE a ADD note text, ALGORITHM = INSTANT | true | true
            extra int AS (length(concat(name, '\\n'))) | CREATE INDEX i ON a (amount) ALGORITHM = INPLACE | true | true
            extra int AS (length(concat(name, '\\n'))) | ALTER TABLE a RENAME COLUMN extra TO other | true | true
            extra int AS (length(concat(name, '\\n'))) | ALTER TABLE a DISABLE KEYS | false | false
            extra int AS (length(concat(name, '\\n'))) | ALTER TABLE a DROP extra | false | false
            extra int AS (length(concat(name, '\\d'))) | ALTER TABLE a ADD note text | true | true
            extra int AS (length(concat(name, '\\''))) | ALTER TABLE a ADD note text | false | false
            extra int AS (length(concat(name, 'n'))) STORED | ALTER TABLE a ADD CHECK (id > 0) | false | true
            extra int AS (if(paid_at IS NULL, 1, NULL)) STORED | ALTER TABLE a ADD CHECK (id > 0) | false | true
            """)
    void copyChangesGeneratedValuesAndTimestamps(
            String elements, String sql, boolean changesInUtc, boolean changesInBerlin) {
        DeclaredTable table = createPaymentTable(elements);
        assertThat(computeEffect(table, true, sql).changedNames().contains("a")).isEqualTo(changesInUtc);
        assertThat(computeEffect(table, false, sql).changedNames().contains("a"))
                .isEqualTo(changesInBerlin);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ALTER TABLE a COMMENT 'payments' | true
            ALTER TABLE a RENAME COLUMN extra TO other | true
            CREATE INDEX i ON a (amount) | true
            DROP INDEX i ON a | true
            CREATE INDEX i ON a (amount) ALGORITHM = INPLACE | false
            ALTER TABLE a ADD INDEX (amount), ALGORITHM = INPLACE | false
            ALTER TABLE a DISABLE KEYS | false
            """)
    void oldAlterTableMakesACopy(String sql, boolean changesInBerlin) {
        DeclaredTable table = createPaymentTable("extra int");
        assertThat(computeEffect(table, true, true, sql).changedNames()).isEmpty();
        assertThat(computeEffect(table, false, true, sql).changedNames().contains("a"))
                .isEqualTo(changesInBerlin);
    }

    /** Debezium reports each of these columns as optional. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            n int AUTO_INCREMENT | COMMENT 'x' | false
            n int NULL AUTO_INCREMENT | COMMENT 'x' | false
            n int AUTO_INCREMENT NULL | COMMENT 'x' | true
            m int AUTO_INCREMENT | RENAME COLUMN m TO N | false
            n int AUTO_INCREMENT NULL | MODIFY n int AUTO_INCREMENT | false
            n int AUTO_INCREMENT | MODIFY n int AUTO_INCREMENT NULL | true
            """)
    void onlyNullableAutoIncrementColumnIsRenumbered(String declaration, String previousClause, boolean isChanged) {
        DeclaredTable table = createAutoIncrementTable(
                declaration.substring(0, 1),
                TableTraits.parseCreation(
                        "CREATE TABLE a (id int PRIMARY KEY, %s, KEY (%s))"
                                .formatted(declaration, declaration.charAt(0)),
                        (_, _) -> TableTraits.UNKNOWN));
        TableTraits traits = Objects.requireNonNull(computeEffect(table, true, "ALTER TABLE a " + previousClause)
                .traitsByName()
                .get("a"));
        assertThat(computeEffect(
                                createAutoIncrementTable("n", traits),
                                true,
                                "ALTER TABLE a MODIFY n bigint AUTO_INCREMENT")
                        .changedNames()
                        .contains("a"))
                .isEqualTo(isChanged);
    }

    @Test
    void expressionsFollowRenamesOfColumnsAndTables() {
        DeclaredTable table = createPaymentTable("extra int AS (amount / 3) STORED");
        TableTraits traits = computeEffect(
                        table,
                        true,
                        "ALTER TABLE a RENAME COLUMN Extra TO third, ADD twice int AS (id * 2), RENAME TO c")
                .traitsByName()
                .get("c");
        assertThat(traits.expressions()).containsOnlyKeys("third", "twice");
    }

    @Test
    void replacedColumnAndCascadeAreFound() {
        assertThat(computeEffect("ALTER TABLE a DROP amount, ADD Amount int").newColumnNames())
                .containsEntry("a", Set.of("amount"));
        assertThat(StatementEffect.declaresCascade(
                        "ALTER TABLE a ADD FOREIGN KEY (id) REFERENCES b ON DELETE SET NULL"))
                .isTrue();
        assertThat(StatementEffect.declaresCascade("ALTER TABLE a COMMENT 'ON DELETE CASCADE'"))
                .isFalse();
    }

    private static DeclaredTable createAutoIncrementTable(String columnName, TableTraits traits) {
        return new DeclaredTable(
                List.of(
                        new DeclaredTable.Column("id", "INT", null, false, false),
                        new DeclaredTable.Column(columnName, "INT", null, true, true)),
                List.of("id"),
                "utf8mb4",
                traits);
    }

    private static DeclaredTable createPaymentTable(String elements) {
        return new DeclaredTable(
                List.of(
                        new DeclaredTable.Column("id", "INT", null, false, false),
                        new DeclaredTable.Column("amount", "INT", null, true, false),
                        new DeclaredTable.Column("name", "VARCHAR(10)", "utf8mb4", true, false),
                        new DeclaredTable.Column("paid_at", "TIMESTAMP", null, true, false),
                        new DeclaredTable.Column("extra", "INT", null, true, false)),
                List.of("id"),
                "utf8mb4",
                TableTraits.parseCreation(
                        "CREATE TABLE a (id int PRIMARY KEY, amount int, name varchar(10), paid_at timestamp NULL, %s) CHARSET = utf8mb4"
                                .formatted(elements),
                        (_, _) -> TableTraits.UNKNOWN));
    }

    private static StatementEffect computeEffect(String sql) {
        return computeEffect(TABLE, true, sql);
    }

    private static StatementEffect computeEffect(DeclaredTable table, boolean hasFixedTimeZone, String sql) {
        return computeEffect(table, hasFixedTimeZone, false, sql);
    }

    private static StatementEffect computeEffect(
            DeclaredTable table, boolean hasFixedTimeZone, boolean hasOldAlterTable, String sql) {
        return StatementEffect.compute(
                "shop",
                Map.of("a", table, "b", table),
                name -> name.toLowerCase(Locale.ROOT),
                hasFixedTimeZone,
                hasOldAlterTable,
                "shop",
                sql);
    }
}
