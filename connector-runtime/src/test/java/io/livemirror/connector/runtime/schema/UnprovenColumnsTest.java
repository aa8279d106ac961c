package io.livemirror.connector.runtime.schema;

import static io.livemirror.connector.runtime.schema.MigrationModel.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Grant;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.connector.runtime.schema.MigrationModel.Shard;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source replaces the table (id, amount, secret), on which a role can have a grant of the column amount. */
class UnprovenColumnsTest {
    @ParameterizedTest
    @CsvSource({
        "t.amount>old;t.+amount;t=t, true, true, true",
        "t.-secret;t.amount>old;t.+amount;t=t, true, true, true",
        "t.amount>old;t.+amount;t>archive;t=archive, true, true, true",
        "t.amount>old;t.+amount;t>archive;t=archive, false, true, true",
        "t.amount>old;t.+amount;t=t, true, false, false",
        "t=t, true, true, false",
        "t.+note;t=t, true, true, false",
        "t.secret>note;t=t, true, true, false",
        "t.-amount;t.+amount;t=t, true, true, false",
        "t>archive;t=archive;t.amount>note;t.+amount, true, true, false",
        "u=t;u.amount>note;u.+amount;-t;u>t, false, true, false"
    })
    void columnFailsUntilItsReloadIfAnUnseenRenameCanHaveMovedItsName(
            String migration, boolean isOutage, boolean hasGrant, boolean isRefused) {
        for (int shardCount : List.of(1, 2)) {
            MigrationModel model = new MigrationModel(shardCount, "+t");
            model.shards.forEach(shard -> shard.hasOids = true);
            model.reconcileShards();
            if (hasGrant) {
                Grant grant = new Grant(
                        Grant.Privilege.SELECT, model.getTableId("t"), List.of(model.findColumnId("t", "amount")));
                model.editor.putRole(new RoleDefinition(
                        model.editor.allocateId(), "reader", false, true, null, Map.of(), List.of(grant)));
            }
            for (Shard shard : model.shards) {
                shard.repeatsReadings = true;
                if (isOutage) {
                    shard.runMigrationDuringOutage(migration);
                } else {
                    shard.runMigration(migration);
                }
            }
            String expected = shardCount == 1 ? "amount" : "amount amount";
            assertThat(model.queryColumn("t", "amount")).isEqualTo(isRefused ? REFUSED : expected);
            assertThat(model.queryColumn("t", "id")).isNotEqualTo(REFUSED);
            model.shards.forEach(shard -> shard.reloadTable("t"));
            assertThat(model.queryColumn("t", "amount")).isEqualTo(expected);
        }
    }
}
