package io.livemirror.distribution.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.CatalogService;
import io.livemirror.core.type.DataType;
import io.livemirror.definition.ddl.TableEditor;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.objectstore.DirectoryObjectStore;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Release 0.2.0 gave an enum the type text, and deleted the only record of its own type at FINISH. */
class FinishedSourceUpgradeTest extends MirrorTestBase {
    private static final String CREATE_TASKS =
            "CREATE TYPE priority AS ENUM ('low', 'high'); CREATE TABLE %s (id int PRIMARY KEY, level priority, note text);";

    @Test
    void columnHasTheServersTypeOrIsOpaqueUntilItIsGivenOne() throws Exception {
        Shard lost = createShard();
        mirrorAndFinish(shard, "task");
        mirrorAndFinish(lost, "lost_task");
        shard.execute("DROP PUBLICATION mirror", "DROP DATABASE %s (FORCE)".formatted(lost.name()));
        cluster.execute("CREATE TABLE pushed (id int PRIMARY KEY, note text)");
        cluster.getProcesses().stop();
        new CatalogService(new DirectoryObjectStore(cluster.getDirectory().resolve("objects"))).update(editor -> {
            editor.setBindings(BindingRegistry.EMPTY);
            for (String name : List.of("task", "lost_task")) {
                TableEditor table = TableEditor.alterTable(editor.getCatalog().findTable("public", name));
                table.widenColumn("level", DataType.TEXT);
                editor.putTable(table.build());
            }
        });
        cluster.startStoppedNodes();

        assertThat(cluster.queryRows("SELECT max(level), max(note) FROM task")).containsExactly("high|b");
        assertThat(cluster.queryRows("SELECT note FROM pushed ORDER BY 1")).isEmpty();
        assertThat(cluster.queryRows("TABLE lost_task")).containsExactlyInAnyOrder("1|low|a", "2|high|b");
        assertThatThrownBy(() -> cluster.queryRows("SELECT max(level) FROM lost_task"))
                .hasMessageContaining("TYPE text");

        try (Connection reader = cluster.connect(1)) {
            Sql.execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            String query = "SELECT pg_typeof((SELECT note FROM pushed)), count(note) FROM pushed";
            assertThat(Sql.queryRows(reader, query)).containsExactly("text|0");
            cluster.execute("ALTER TABLE pushed ALTER COLUMN note TYPE varchar");
            assertThat(Sql.queryRows(reader, query)).containsExactly("text|0");
        }

        cluster.execute("ALTER TABLE lost_task ALTER COLUMN note TYPE text");
        cluster.getProcesses().killNode(1);
        cluster.startStoppedNodes();
        assertThat(cluster.queryRows("SELECT max(note) FROM lost_task")).containsExactly("b");

        Shard empty = createShard();
        empty.execute(CREATE_TASKS.formatted("lost_task"));
        cluster.execute(empty.formatCreateSource());
        assertEqualAfterLoad(empty, "TABLE lost_task");
        cluster.execute("DROP SOURCE " + empty.name());
        assertThat(cluster.queryRows("SELECT max(level) FROM lost_task")).containsExactly("high");
    }

    private static void mirrorAndFinish(Shard source, String tableName) throws Exception {
        source.execute(CREATE_TASKS.formatted(tableName)
                + "INSERT INTO %s VALUES (1, 'low', 'a'), (2, 'high', 'b')".formatted(tableName));
        cluster.execute(source.formatCreateSource());
        assertEqualAfterLoad(source, "TABLE " + tableName);
        cluster.execute("ALTER SOURCE %s FINISH".formatted(source.name()));
    }
}
