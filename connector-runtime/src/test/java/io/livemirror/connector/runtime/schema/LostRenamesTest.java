package io.livemirror.connector.runtime.schema;

import static io.livemirror.connector.runtime.schema.MigrationModel.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Grant;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.connector.runtime.schema.MigrationModel.Shard;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of two shards runs a migration in a lost part of its log, and a role has the given grants on tables and columns. */
class LostRenamesTest {
    @ParameterizedTest
    @CsvSource({
        "+t;+u, t, t>x;u>t;x>u, true",
        "+t;+u, t, -t;u>t, true",
        "+t;+u, t u, t>x;u>t;x>u, false",
        "+t;+u, u, t>x;u>t;x>u, false",
        "+t;+u;u.+note, t, u.+size, false",
        "+t, t.amount, t.amount>x;t.secret>amount;t.x>secret, true",
        "+t, t.amount, t.-amount;t.secret>amount, true",
        "+t, t.amount, t.+note, false",
        "+t, t, t.-amount;t.secret>amount, false"
    })
    void tableFailsUntilItsReloadIfARenameCanOpenOtherData(
            String setup, String grantedNames, String migration, boolean isRefused) {
        MigrationModel model = new MigrationModel(2, setup);
        List<Grant> grants = Stream.of(grantedNames.split(" ", -1))
                .map(name -> name.split("\\.", -1))
                .map(parts -> new Grant(
                        Grant.Privilege.SELECT,
                        model.getTableId(parts[0]),
                        parts.length == 1 ? List.of() : List.of(model.findColumnId(parts[0], parts[1]))))
                .toList();
        model.editor.putRole(
                new RoleDefinition(model.editor.allocateId(), "reader", false, true, null, Map.of(), grants));
        Shard shard = model.shards.getFirst();
        shard.repeatsReadings = true;
        shard.runLostMigration(migration);
        assertThat(model.queryTable("t")).isEqualTo(isRefused ? REFUSED : "t t");

        shard.runLostMigration("+v;-v");
        assertThat(model.queryTable("t")).isEqualTo(isRefused ? REFUSED : "t t");
        shard.reloadTable("t");
        assertThat(model.queryTable("t")).isEqualTo("t t");
    }
}
