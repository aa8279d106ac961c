package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mirror has a name that its source lacks, because an operator chose it or because a dropped source had it. */
class MirrorNamesTest extends MirrorTestBase {
    private static final String CREATE_ITEM =
            "CREATE TABLE item (id int PRIMARY KEY, weight int, price int); INSERT INTO item VALUES (1, 7, 20)";

    @BeforeEach
    void mirrorItem() throws Exception {
        shard.execute(CREATE_ITEM);
        cluster.execute(shard.formatCreateSource());
        assertEqualAfterLoad(shard, "TABLE item");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewFailsIfTheNextSourceHasRenamedItsTable(boolean isStaged) throws Exception {
        Shard next = replaceSource("ALTER TABLE item RENAME TO article", isStaged);
        assertEqualAfterLoad(next, "TABLE article");
        assertThatThrownBy(() -> queryMirror(next, "TABLE report")).hasMessageContaining("under another name");

        cluster.execute("ALTER SOURCE %s RELOAD TABLE item".formatted(next.name()));
        waitUntil(() -> assertThat(queryMirror(next, "TABLE report")).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewFailsIfTheNextSourceHasRenamedItsColumn(boolean isStaged) throws Exception {
        Shard next = replaceSource("ALTER TABLE item RENAME price TO cost", isStaged);
        waitUntilEqual(next, "SELECT cost FROM item");
        assertThatThrownBy(() -> queryMirror(next, "TABLE report")).hasMessageContaining("has been dropped");
    }

    @Test
    void tableStaysEmptyBesideAnUnrelatedSource() throws Exception {
        Shard next = replaceSource("DROP TABLE item; CREATE TABLE depot (id int PRIMARY KEY, city text)", false);
        assertEqualAfterLoad(next, "TABLE depot");
        assertThat(queryMirror(next, "TABLE report")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backfillKeepsTheOperatorsColumnNames(boolean isOneTransaction) throws Exception {
        cluster.execute("ALTER TABLE item RENAME price TO cost; ALTER TABLE item RENAME weight TO price");
        shard.execute("ALTER TABLE item ADD new_price int");
        shard.execute("UPDATE item SET new_price = price + 1");
        waitUntilEqual(shard, "SELECT new_price FROM item");
        if (!isOneTransaction) {
            shard.execute("ALTER TABLE item DROP price");
            waitUntil(() -> assertThat(queryMirror(shard, "TABLE item")).containsExactly("1|7|21"));
        }
        shard.execute("ALTER TABLE item DROP IF EXISTS price; ALTER TABLE item RENAME new_price TO price");

        waitUntil(() ->
                assertThat(queryMirror(shard, "SELECT cost, price FROM item")).containsExactly("21|7"));
    }

    private Shard replaceSource(String migration, boolean isStaged) throws Exception {
        cluster.execute("CREATE VIEW report AS SELECT price FROM item");
        Shard next = createShard();
        next.execute(CREATE_ITEM + "; " + migration);
        if (isStaged) {
            cluster.execute(next.formatCreateSource() + " WITH (staged = true)");
            waitUntil(() ->
                    cluster.execute("DROP SOURCE %s; ALTER SOURCE %s ACTIVATE".formatted(shard.name(), next.name())));
        } else {
            cluster.execute("DROP SOURCE " + shard.name());
            cluster.execute(next.formatCreateSource());
        }
        return next;
    }
}
