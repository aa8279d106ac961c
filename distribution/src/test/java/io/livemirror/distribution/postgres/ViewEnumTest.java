package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.distribution.fixture.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view's enum constant keeps its value, or the view fails if the mirror has not recorded which label that value has. */
class ViewEnumTest extends TwoShardTestBase {
    private static final String REUSE_LABEL =
            "ALTER TYPE plan RENAME VALUE 'premium' TO 'enterprise'; ALTER TYPE plan RENAME VALUE 'pro' TO 'premium';";
    private static final String EXCHANGE_LABELS = REUSE_LABEL + "ALTER TYPE plan RENAME VALUE 'enterprise' TO 'pro';";
    private static final String CONVERT = "ALTER TABLE account ALTER plan TYPE tier USING plan::text::tier;";
    private static final String CONVERT_TO_TEXT = "ALTER TABLE account ALTER plan TYPE text;";
    private static final String ADD_COPY = "ALTER TABLE account ADD copy tier;";
    private static final String FILL_COPY = "UPDATE account SET copy = plan::text::tier;";
    private static final String RENAME_COPY = "ALTER TABLE account DROP plan; ALTER TABLE account RENAME copy TO plan;";
    private static final String REPLACE_TYPE = "DROP TYPE plan; ALTER TYPE tier RENAME TO plan;";

    @BeforeEach
    void createViews() throws Exception {
        executeOnShards("""
                CREATE TYPE plan AS ENUM ('pro', 'premium'); CREATE TYPE tier AS ENUM ('pro', 'premium'); CREATE TYPE state AS ENUM ('open');
                CREATE TABLE account (id int PRIMARY KEY, plan plan, state state DEFAULT 'open');
                INSERT INTO account VALUES (1, 'pro'), (2, 'premium')""");
        createSource(shard, "");
        cluster.execute("""
                CREATE VIEW opened AS SELECT id FROM account WHERE state = 'open';
                CREATE VIEW plans AS SELECT id, plan FROM account;
                CREATE VIEW paying AS SELECT DISTINCT id FROM plans WHERE plan = 'premium'""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                EXCHANGE_LABELS + CONVERT,
                EXCHANGE_LABELS + CONVERT + REPLACE_TYPE,
                EXCHANGE_LABELS + CONVERT + "|" + REPLACE_TYPE,
                EXCHANGE_LABELS + CONVERT_TO_TEXT + "|" + CONVERT,
                EXCHANGE_LABELS + CONVERT_TO_TEXT + "| ALTER TABLE account ALTER plan TYPE plan USING plan::plan",
                ADD_COPY + "|" + EXCHANGE_LABELS + FILL_COPY + RENAME_COPY
            })
    void renameAndConversionBetweenTwoReadingsFailTheView(String migration) throws Exception {
        runMigration(shard, migration);
        assertViewFails(shard);
        assertThat(queryShards("TABLE opened")).hasSize(2);
        assertReplacementWorks("pro");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                CONVERT + "|" + REPLACE_TYPE,
                EXCHANGE_LABELS + "|" + CONVERT,
                EXCHANGE_LABELS + "|" + CONVERT_TO_TEXT + "|" + CONVERT,
                ADD_COPY + "|" + FILL_COPY + RENAME_COPY,
                ADD_COPY + FILL_COPY + "|" + RENAME_COPY + REPLACE_TYPE
            })
    void conversionWithUnchangedLabelsKeepsTheView(String migration) throws Exception {
        runMigration(shard, migration);
        assertThat(queryShards("TABLE paying")).containsExactly("2");
    }

    @Test
    void migratedNewSourceFailsTheViewUntilTheOtherHasMigrated() throws Exception {
        second.execute(REUSE_LABEL);
        createSource(second, "");
        assertViewFails(second);
        runMigration(shard, REUSE_LABEL.replaceFirst(";", "|"));
        assertThat(queryShards("TABLE paying")).containsExactly("2");
    }

    @Test
    void newSourceWithADefinitionFromBeforeTheRenameFailsTheView() throws Exception {
        runMigration(shard, "ALTER TYPE plan ADD VALUE 'team' |" + EXCHANGE_LABELS);
        cluster.execute("DROP SOURCE " + shard.name());
        createSource(second, "");
        assertViewFails(second);
        assertReplacementWorks("premium");
    }

    @Test
    void migratedStagedSourceFailsTheViewWhereItIsRead() throws Exception {
        second.execute(REUSE_LABEL);
        createSource(second, " WITH (staged = true)");
        assertThat(queryShards("TABLE paying")).containsExactly("2");
        try (Connection connection = cluster.connect(1)) {
            Sql.execute(connection, "SET snapshot_sources = '" + second.name() + "'");
            assertRefusal(() -> Sql.queryRows(connection, "TABLE paying"), second, "the same enum");
        }
        replaceWithStagedSource();
        assertViewFails(second);
        assertReplacementWorks("enterprise");
    }

    @Test
    void typeNamesThatAStagedSourceHasExchangedFailACast() throws Exception {
        cluster.execute("CREATE VIEW labels AS SELECT enum_range(NULL::plan)");
        createSource(second, " WITH (staged = true)");
        runMigration(
                second,
                "ALTER TYPE plan RENAME TO tmp; ALTER TYPE state RENAME TO plan; ALTER TYPE tmp RENAME TO state");
        assertThat(queryShards("TABLE labels")).containsExactly("{pro,premium}");
        replaceWithStagedSource();
        assertRefusal(() -> queryShards("TABLE labels"), second, "CREATE OR REPLACE VIEW");
    }

    private void createSource(Shard source, String options) throws Exception {
        cluster.execute(source.formatCreateSource() + options);
        assertEqualAfterLoad(source, "SELECT id FROM account");
    }

    private void replaceWithStagedSource() throws Exception {
        cluster.execute("DROP SOURCE %s; ALTER SOURCE %s ACTIVATE".formatted(shard.name(), second.name()));
        assertEqualAfterLoad(second, "SELECT id, pg_typeof(plan)::text, enum_range(plan) FROM account");
    }

    /** The mirror reads the catalog at each | of {@code migration}. */
    private void runMigration(Shard source, String migration) throws Exception {
        for (String transaction : migration.split("\\|", -1)) {
            source.execute(transaction);
            assertEqualAfterLoad(source, "SELECT id, plan::text FROM account");
        }
    }

    private void assertViewFails(Shard source) {
        assertRefusal(() -> queryShards("TABLE paying"), source, "CREATE OR REPLACE VIEW");
    }

    private static void assertRefusal(ThrowingCallable query, Shard source, String expectedRemedy) {
        assertThatThrownBy(query)
                .hasMessageContainingAll(source.name(), "\"account\"", expectedRemedy)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("55000"));
    }

    private void assertReplacementWorks(String label) throws Exception {
        cluster.execute("CREATE OR REPLACE VIEW paying AS SELECT DISTINCT id FROM plans WHERE plan = '" + label + "'");
        assertThat(queryShards("TABLE paying")).containsExactly("2");
    }
}
