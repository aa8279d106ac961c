package io.livemirror.connector.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Grant;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.catalog.TableOrigin.Refusal;
import io.livemirror.connector.runtime.schema.MigrationModel.Shard;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two shards have the tables t and u, with the columns id, amount and secret. The first one migrates. */
class UnprovenTablesTest {
    private MigrationModel model = new MigrationModel(2, "+t;+u", 5);

    @ParameterizedTest
    @CsvSource(textBlock = """
            # The rights follow the OIDs and column numbers.
            running, t,        t.amount>x;t.secret>amount;t.x>secret,     false
            outage,  t.amount, t.amount>x;t.secret>amount;t.x>secret,     false
            outage,  t u,      t>x;u>t;x>u,                               false
            running, t,        +v,                                        false
            # The mirror has never had the rows of the table that takes the name.
            running, t,        t=u,                                       true
            running, t,        t=t,                                       true
            running, t,        -t +t,                                     true
            running, t,        t>x;t=x,                                   true
            running, t.amount, t.amount>x;t.secret>amount;t.x>secret;t=t, true
            outage,  t.amount, t.amount>x;t.secret>amount;t.x>secret;t=t, true
            running, u,        t=t,                                       false
            # No OID is left, whatever has happened.
            lost,    t,        t>x;u>t;x>u,                               true
            lost,    t.amount, t.+note,                                   true
            lost,    u,        t>x;u>t;x>u,                               false
            """)
    void restrictedTableIsRefusedUnlessItsIdentityIsProven(
            String reading, String grantedNames, String migration, boolean isRefused) {
        for (boolean repeatsReadings : List.of(false, true)) {
            model = new MigrationModel(2, "+t;+u", 5);
            createReader(grantedNames);
            Shard shard = model.shards.getFirst();
            shard.repeatsReadings = repeatsReadings;
            switch (reading) {
                case "running" -> shard.runMigration(migration);
                case "outage" -> shard.runMigrationDuringOutage(migration);
                default -> shard.runLostMigration(migration);
            }
            assertThat(getRefusals("t"))
                    .isEqualTo(isRefused ? Map.of(shard.sourceId, Refusal.ROLES_AND_VIEWS) : Map.of());

            editOrigin("t", origin -> origin.refusals.clear());
            shard.runMigration("t.+size");
            assertThat(getRefusals("t")).as("after the confirmation").isEmpty();
        }
    }

    @Test
    void confirmationStaysIfTheConnectorKeepsTheOidsOfAReload() {
        createReader("t");
        Shard shard = model.shards.getFirst();
        shard.tables.putAll(Map.of("t", new MigrationModel.Table(1), "u", new MigrationModel.Table(2)));
        shard.runLostMigration("t.+note");
        editOrigin("t", origin -> origin.refusals.clear());
        shard.runMigration("t.+size");
        assertThat(getRefusals("t")).isEmpty();
    }

    @Test
    void exclusionFollowsARenameIfTheConnectorKeepsTheOidsOfAReload() {
        Shard shard = model.shards.getFirst();
        shard.excludeTable("u");
        shard.tables.putAll(Map.of("t", new MigrationModel.Table(1), "u", new MigrationModel.Table(2)));
        shard.runLostMigration("t.+note u>v");
        assertThat(model.findTable("v")).isNull();
    }

    @Test
    void refusalFollowsTheRowsToAnotherMirroredTable() {
        createReader("t u");
        model.shards.getFirst().runMigration("t=t -u;t>u");
        assertThat(getRefusals("u")).isNotEmpty();
    }

    @Test
    void gapRefusesAllQueriesOnTheTablesThatCanHaveAnExcludedColumn() {
        editOrigin("t", origin -> origin.excludedColumnNames.add("secret"));
        model.shards.getFirst().runLostMigration("t>x;u>t;x>u");
        assertThat(Stream.of("t", "u").flatMap(name -> getRefusals(name).values().stream()))
                .containsExactly(Refusal.ALL_QUERIES, Refusal.ALL_QUERIES);
    }

    @Test
    void grantsEndInsteadDuringAnUpgrade() {
        model = new MigrationModel(2, "+t;+u", 4);
        int roleId = createReader("t u");
        model.shards.getFirst().runMigration("t=t");
        assertThat(getRefusals("t")).isEmpty();
        assertThat(model.editor.getCatalog().roles().get(roleId).grants())
                .extracting(Grant::objectId)
                .containsExactly(model.getTableId("u"));
    }

    private Map<Integer, Refusal> getRefusals(String tableName) {
        return model.editor.getBindings().getOrigin(model.getTableId(tableName)).refusals();
    }

    private void editOrigin(String tableName, Consumer<TableOrigin.Builder> edit) {
        int tableId = model.getTableId(tableName);
        TableOrigin.Builder origin =
                new TableOrigin.Builder(model.editor.getBindings().getOrigin(tableId), model.editor.getCatalog());
        edit.accept(origin);
        model.editor.putOrigin(tableId, origin.build());
    }

    private int createReader(String grantedNames) {
        List<Grant> grants = Stream.of(grantedNames.split(" ", -1))
                .map(name -> name.split("\\.", -1))
                .map(parts -> new Grant(
                        Grant.Privilege.SELECT,
                        model.getTableId(parts[0]),
                        parts.length == 1 ? List.of() : List.of(model.findColumnId(parts[0], parts[1]))))
                .toList();
        int roleId = model.editor.allocateId();
        model.editor.putRole(new RoleDefinition(roleId, "reader", false, true, null, Map.of(), grants));
        return roleId;
    }
}
