package io.livemirror.connector.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.connector.runtime.schema.MigrationModel.Shard;
import io.livemirror.core.schema.ColumnSchema;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a migration that every shard has run, {@code SELECT *} has the shards' order. */
class ColumnOrderTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "t.-amount t.+amount",
                "t.-amount;t.+amount",
                "t.-amount t.+note t.+amount",
                "t.-amount t.+amount t.+note t.-secret t.+secret",
                "t.-secret t.+secret t.-amount t.+amount t.+note",
                "t.+total t.-amount t.total>amount",
                "t.amount>old t.+amount t.-old",
                "t.amount>x;t.secret>amount;t.x>secret",
                "t.-amount;t.+amount;t=t",
                "t.+note t.-amount;t.+amount;t=t t.+size"
            })
    void mirrorHasTheShardsOrderAfterAnyInterleaving(String migration) {
        String[] transactions = migration.split(" ", -1);
        for (int seed = 0; seed < 60; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            MigrationModel model = new MigrationModel(1 + seed % 3, "+t");
            int[] indexes = new int[model.shards.size()];
            for (int remainingCount = transactions.length * indexes.length; remainingCount > 0; ) {
                int shardIndex = random.nextInt(indexes.length);
                if (indexes[shardIndex] < transactions.length) {
                    Shard shard = model.shards.get(shardIndex);
                    shard.repeatsReadings = random.nextInt(4) == 0;
                    shard.runMigration(transactions[indexes[shardIndex]++]);
                    remainingCount--;
                }
            }
            assertThat(listColumnNames(model))
                    .as("seed=%d", seed)
                    .containsExactlyElementsOf(
                            model.shards.getFirst().tables.get("t").columnNames.values());
        }
    }

    @Test
    void shardWithAnotherOrderMovesNoColumn() {
        MigrationModel model = new MigrationModel(2, "+u");
        model.shards.getFirst().runMigration("+t");
        model.shards.getLast().runMigration("+t;t.-amount;t.+amount");
        model.shards.reversed().forEach(shard -> shard.runMigration("t.+note"));
        assertThat(listColumnNames(model)).containsExactly("id", "amount", "secret", "note");
    }

    private static List<String> listColumnNames(MigrationModel model) {
        return model.listColumns("t").stream().map(ColumnSchema::name).toList();
    }
}
