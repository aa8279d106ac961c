package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.ConfiguredCluster;
import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestPostgres;
import io.livemirror.distribution.fixture.TestS3;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.S3ObjectStore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower takes over a PostgreSQL source during an outage of S3 that began just after a migration. */
class LeaderLossWithoutStoreTest {
    @Test
    void followerHasTheStateOfTheLastMigration(@TempDir Path cacheDirectory) throws Exception {
        try (TestPostgres postgres = new TestPostgres();
                TestS3 store = new TestS3();
                ConfiguredCluster cluster = new ConfiguredCluster(3, store.formatConfig())) {
            Shard shard = Shard.create(postgres, "shard");
            shard.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)");
            cluster.execute(shard.formatCreateSource());
            waitUntil(() -> assertThat(queryRows(cluster, "TABLE item")).containsExactly("1"));
            shard.execute("ALTER TABLE item ADD COLUMN note text; INSERT INTO item VALUES (2, 'migrated')");
            waitUntil(() -> assertThat(queryRows(cluster, "SELECT note FROM item WHERE id = 2"))
                    .containsExactly("migrated"));

            try (ObjectStore objects = new S3ObjectStore(store.getSettings(), cacheDirectory)) {
                waitUntil(() -> {
                    String key = objects.list("postgres/").getLast();
                    assertThat(cluster.getLogFile(2))
                            .content()
                            .contains("from state " + key.substring(key.lastIndexOf('/') + 1));
                });
            }
            store.setPaused(true);
            try {
                cluster.killNodes(1);
                shard.execute("INSERT INTO item VALUES (3, 'later')");
                waitUntil(() -> assertThat(queryRows(cluster, "TABLE item"))
                        .containsExactlyInAnyOrder("1|null", "2|migrated", "3|later"));
            } finally {
                store.setPaused(false);
            }
        }
    }

    private static List<String> queryRows(ConfiguredCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect(3)) {
            return Sql.queryRows(connection, sql);
        }
    }
}
