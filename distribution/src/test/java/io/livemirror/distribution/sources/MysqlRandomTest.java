package io.livemirror.distribution.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.TestMysql;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs seeded DML and one sequence of migrations on three shards, each at its own pace, while nodes and servers fail. */
class MysqlRandomTest extends SourceTestBase {
    private static final int STEP_COUNT = 900;
    private static final int MIGRATION_COUNT = 24;
    private static final int KEY_COUNT = 40;

    private final Random random = new Random(Long.getLong("simulation.firstSeed", 1));

    @Test
    void everyAnswerEqualsTheShardsAtItsSnapshot() throws Exception {
        try (TestMysql primary = new TestMysql();
                TestMysql replica = new TestMysql();
                TestMysql older = new TestMysql("8.0", "--lower-case-table-names=1");
                TableHistory history = new TableHistory()) {
            replica.replicateFrom(primary);
            List<MysqlShard> shards = new ArrayList<>(
                    List.of(MysqlShard.create(primary), MysqlShard.create(primary), MysqlShard.create(older)));
            List<String> columnNames = new ArrayList<>();
            List<String> migrations = IntStream.range(0, MIGRATION_COUNT)
                    .mapToObj(index -> generateMigration("c" + index, columnNames))
                    .toList();
            List<Queue<String>> remainingMigrations = new ArrayList<>();
            for (MysqlShard shard : shards) {
                history.executeAndRecord(
                        shard, "CREATE TABLE item (id int PRIMARY KEY, amount int, label varchar(20))");
                boolean foldsNames = shard.server().equals(older);
                cluster.execute(foldsNames ? shard.formatCreateSource() : shard.formatCreateSource(replica));
                remainingMigrations.add(migrations.stream()
                        .map(sql -> foldsNames ? sql.replace("item", "ITEM") : sql)
                        .collect(Collectors.toCollection(ArrayDeque::new)));
            }
            for (int step = 0; step < STEP_COUNT; step++) {
                if (step % 100 == 0) {
                    queryAfterLoad("SELECT count(*) FROM item");
                }
                int shardIndex = random.nextInt(shards.size());
                String migration = random.nextInt(12) == 0
                        ? remainingMigrations.get(shardIndex).poll()
                        : null;
                history.executeAndRecord(shards.get(shardIndex), migration == null ? generateTransaction() : migration);
                switch (step) {
                    case 120, 420, 720 -> cluster.getProcesses().killNode(step / 300 + 1);
                    case 190, 490, 790 -> cluster.startStoppedNodes();
                    case 250, 350 -> {
                        TestMysql server = step == 250 ? primary : older;
                        server.kill();
                        server.start();
                    }
                    case 550 -> {
                        replica.waitForPrimary(primary);
                        primary.kill();
                        replica.promote();
                        shards.replaceAll(shard ->
                                shard.server().equals(primary) ? new MysqlShard(replica, shard.name()) : shard);
                    }
                    default -> Thread.sleep(random.nextInt(10));
                }
            }
            List<String> expectedRows = new ArrayList<>();
            String query = Stream.concat(Stream.of("id", "amount", "label"), columnNames.stream())
                    .collect(Collectors.joining(", ", "SELECT ", " FROM item"));
            for (int index = 0; index < shards.size(); index++) {
                for (String migration : remainingMigrations.get(index)) {
                    history.executeAndRecord(shards.get(index), migration);
                }
                expectedRows.addAll(shards.get(index).queryRows(query));
            }
            queryAfterLoad("SELECT count(*) FROM item");
            assertThat(queryAfterLoad(query)).containsExactlyInAnyOrderElementsOf(expectedRows);
            history.checkAnswers(50);
        }
    }

    private String generateTransaction() {
        StringJoiner script = new StringJoiner("; ", "BEGIN; ", random.nextInt(10) == 0 ? "; ROLLBACK" : "; COMMIT");
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            int id = random.nextInt(KEY_COUNT);
            script.add(
                    switch (random.nextInt(5)) {
                        case 0 -> "DELETE FROM item WHERE id = " + id;
                        case 1 ->
                            "UPDATE IGNORE item SET id = %d WHERE id = %d".formatted(random.nextInt(KEY_COUNT), id);
                        case 2 -> "UPDATE item SET amount = amount + 1 WHERE id > " + id;
                        default ->
                            "REPLACE INTO item (id, amount, label) VALUES (%d, %d, 'é%1$d')"
                                    .formatted(id, random.nextInt(1000));
                    });
        }
        return script.toString();
    }

    private String generateMigration(String newName, List<String> columnNames) {
        int choice = random.nextInt(columnNames.isEmpty() ? 3 : 9);
        if (choice < 3) {
            columnNames.add(newName);
            return "ALTER TABLE item ADD %s int %s"
                    .formatted(
                            newName,
                            List.of("FIRST", "NOT NULL DEFAULT 7 AFTER id", "DEFAULT (amount + 1)")
                                    .get(choice));
        }
        int index = random.nextInt(columnNames.size());
        return switch (choice) {
            case 3 -> "ALTER TABLE item DROP " + columnNames.remove(index);
            case 4 -> "ALTER TABLE item RENAME COLUMN %s TO %s".formatted(columnNames.set(index, newName), newName);
            case 5 -> "ALTER TABLE item MODIFY %s bigint".formatted(columnNames.get(index));
            case 6 -> "UPDATE item SET %s = id".formatted(columnNames.get(index));
            case 7 -> "TRUNCATE item";
            default ->
                "CREATE TABLE _item_gho LIKE item; INSERT INTO _item_gho SELECT * FROM item WHERE id > 3; RENAME TABLE item TO _item_del, _item_gho TO item; DROP TABLE _item_del";
        };
    }
}
