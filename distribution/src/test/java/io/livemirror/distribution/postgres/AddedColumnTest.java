package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the second shard's rows show in the columns that the first has added with a rewrite. */
class AddedColumnTest extends TwoShardTestBase {
    private static final String MIGRATION = """
            ALTER TABLE item ADD token uuid DEFAULT gen_random_uuid(), ADD serial_id int GENERATED ALWAYS AS IDENTITY,
                ADD twice int GENERATED ALWAYS AS (id * 2) STORED, ADD level int NOT NULL DEFAULT 3, ADD rounded int DEFAULT 2.5,
                ADD note text, ADD rate numeric(4, 2) DEFAULT -1.5, ADD label varchar(9) DEFAULT 'it''s';
            ALTER TABLE item ALTER level DROP DEFAULT""";
    private static final List<String> UNKNOWN_NAMES = List.of("token", "serial_id", "twice", "level", "rounded");

    @BeforeEach
    void mirrorTable() throws Exception {
        mirrorShards("CREATE TABLE item (id int PRIMARY KEY, price int); INSERT INTO item VALUES (1, 10)");
    }

    @Test
    void columnsWithAValueFailUntilTheShardHasMigrated() throws Exception {
        shard.execute(MIGRATION);
        waitUntilEqual(shard, "TABLE item");
        for (String name : UNKNOWN_NAMES) {
            assertRefused(name, "run that migration");
        }
        assertRefused("rate", "run that migration");
        assertThat(queryShards("SELECT note FROM item")).containsExactly("null", "null");
        second.execute(MIGRATION);
        waitUntil(() -> assertThat(queryShards("SELECT count(token), sum(level) FROM item"))
                .containsExactly("2|6"));
    }

    @Test
    void finishedShardShowsOnlyConstants() throws Exception {
        cluster.execute("ALTER SOURCE %s FINISH".formatted(second.name()));
        shard.execute("ALTER TABLE item ADD later int; ALTER TABLE item ALTER later SET DEFAULT 1");
        waitUntilEqual(shard, "TABLE item");
        shard.execute(MIGRATION);
        waitUntilEqual(shard, "TABLE item");
        assertThat(queryShards("SELECT later, note, rate, label FROM item"))
                .hasSize(2)
                .containsOnly("null|null|-1.50|it's");
        for (String name : UNKNOWN_NAMES) {
            assertRefused(name, "RELOAD TABLE");
        }
        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(second.name()));
        assertThat(queryShards("SELECT twice FROM item")).containsExactlyInAnyOrder("2", "null");
    }

    @Test
    void finishedShardFailsAValueThatIsNotTheConstantOfTheOlderRows() throws Exception {
        cluster.execute("ALTER SOURCE %s FINISH".formatted(second.name()));
        shard.execute("""
                CREATE TYPE grade AS ENUM ('low'); CREATE DOMAIN moment AS timestamptz DEFAULT now();
                ALTER TABLE item ADD origin text DEFAULT current_database(), ADD day date DEFAULT CURRENT_DATE, ADD backfilled int,
                    ADD tags text[] DEFAULT '{a}', ADD grade grade DEFAULT 'low', ADD total bigint DEFAULT 2 * 3, ADD added_at moment;
                UPDATE item SET backfilled = 1; ALTER TABLE item ALTER backfilled SET NOT NULL""");
        waitUntilEqual(shard, "SELECT origin, day, backfilled, added_at IS NULL FROM item");
        shard.execute("""
                ALTER TABLE item ADD later int, ADD replaced int DEFAULT 1, ADD kept int DEFAULT 5;
                ALTER TABLE item ALTER later SET DEFAULT 5, ALTER replaced SET DEFAULT 5; CLUSTER item USING item_pkey""");
        waitUntilEqual(shard, "SELECT origin, later, replaced, kept FROM item");
        assertThat(queryShards("SELECT tags, grade, total, kept FROM item"))
                .containsExactly("{a}|low|6|5", "{a}|low|6|5");
        for (String name : List.of("origin", "day", "added_at", "backfilled", "later", "replaced")) {
            assertRefused(name, "RELOAD TABLE");
        }
        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(second.name()));
        assertThat(queryShards("SELECT count(origin), count(later), count(replaced) FROM item"))
                .containsExactly("1|0|1");
    }

    @Test
    void finishedShardFailsAValueWhoseDefaultIsGoneUntilItIsAccepted() throws Exception {
        cluster.execute("ALTER SOURCE %s FINISH".formatted(second.name()));
        shard.execute("""
                ALTER TABLE item ADD added_at timestamptz DEFAULT now(), ADD origin text DEFAULT current_database(), ADD level int DEFAULT 3;
                ALTER TABLE item ALTER added_at DROP DEFAULT, ALTER origin SET DEFAULT 'unknown', ALTER level DROP DEFAULT""");
        waitUntilEqual(shard, "SELECT origin, level FROM item");
        for (String name : List.of("added_at", "origin", "level")) {
            assertRefused(name, "RELOAD TABLE to show the value");
        }
        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(second.name()));
        assertThat(queryShards("SELECT level FROM item")).containsExactly("3", "3");
    }

    @Test
    void rowsThatAreNewerThanADefaultDoNotConfirmIt() throws Exception {
        cluster.execute("ALTER SOURCE %s FINISH".formatted(second.name()));
        String migration =
                "ALTER TABLE item ADD %1$s int; CLUSTER item USING item_pkey; ALTER TABLE item ALTER %1$s SET DEFAULT 5";
        shard.execute("DELETE FROM item", migration.formatted("without_rows"));
        waitUntilEqual(shard, "SELECT without_rows FROM item");
        try (Connection readingBlocker = shard.connect();
                Connection writer = shard.connect()) {
            Sql.execute(readingBlocker, "BEGIN; LOCK pg_enum");
            Sql.execute(writer, migration.formatted("with_new_row"));
            Sql.execute(writer, "INSERT INTO item VALUES (2)");
        }
        waitUntilEqual(shard, "SELECT with_new_row FROM item");
        assertRefused("without_rows", "RELOAD TABLE to show NULL");
        assertRefused("with_new_row", "RELOAD TABLE to show NULL");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishedShardShowsAConstantThatIsConvertedOrFormatted(boolean isOldestVersion) throws Exception {
        Shard active = isOldestVersion ? second : shard;
        Shard finished = isOldestVersion ? shard : second;
        cluster.execute("ALTER SOURCE %s FINISH".formatted(finished.name()));
        String columns = "code, label, settings, due, amount, ratio, rounded, padded, started";
        active.execute("""
                ALTER TABLE item ADD code text DEFAULT 0, ADD label varchar(9) DEFAULT 'v' || 1, ADD settings jsonb DEFAULT jsonb_build_object('a', 1),
                    ADD due date DEFAULT to_date('2020', 'YYYY'), ADD amount numeric(4, 2) DEFAULT -1.005, ADD ratio real DEFAULT 0.1,
                    ADD rounded int DEFAULT 2.5, ADD padded char(3) DEFAULT 'a', ADD started timestamp(0) DEFAULT '2020-01-01 00:00:00.6',
                    ADD day date DEFAULT 'now'::text::date, ADD setting text DEFAULT current_setting('port')""");
        waitUntilEqual(active, "SELECT %s FROM item".formatted(columns));
        assertThat(queryShards("SELECT DISTINCT %s FROM item".formatted(columns)))
                .isEqualTo(active.queryRows("SELECT %s FROM item".formatted(columns)));
        for (String name : List.of("day", "setting")) {
            assertThatThrownBy(() -> queryShards("SELECT %s FROM item".formatted(name)))
                    .hasMessageContainingAll(finished.name(), name, "RELOAD TABLE");
        }
    }

    @Test
    void columnThatASwapCanHaveRenamedFails() throws Exception {
        String migration =
                "CREATE TABLE copy (id int PRIMARY KEY, amount int); INSERT INTO copy TABLE item; DROP TABLE item; ALTER TABLE copy RENAME TO item";
        shard.execute(migration);
        waitUntilEqual(shard, "SELECT amount FROM item");
        assertRefused("amount", "by a rename");
        second.execute(migration);
        waitUntil(() -> assertThat(queryShards("SELECT sum(amount) FROM item")).containsExactly("20"));
    }

    private void assertRefused(String columnName, String remedy) {
        assertThatThrownBy(() -> queryShards("SELECT %s FROM item".formatted(columnName)))
                .hasMessageContainingAll(second.name(), columnName, remedy);
    }
}
