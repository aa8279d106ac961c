package io.livemirror.connector.runtime.schema;

import static io.livemirror.connector.runtime.schema.MigrationModel.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.RoleRights;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.connector.runtime.schema.MigrationModel.Shard;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.DataType;
import io.livemirror.definition.ddl.StagedGrants;
import io.livemirror.definition.ddl.TableEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a name means in the mirror must not depend on the readings that fall between the steps of a migration. */
class NameMatchingTest {
    private final MigrationModel model = new MigrationModel(2, "+t;+u");
    private final Shard east = model.shards.getFirst();
    private final Shard west = model.shards.getLast();

    @Test
    void tableHasEachShardsNamesakeOrRefusesDuringRandomMigrations() {
        for (int seed = 0; seed < 1000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<String> statements = generateStatements(random);
            MigrationModel mirror = new MigrationModel(2 + seed % 2, "+t;+u");
            int[] indexes = new int[mirror.shards.size()];
            StringBuilder history = new StringBuilder("seed " + seed + ":");
            for (int remainingCount = statements.size() * indexes.length; remainingCount > 0; ) {
                int shardIndex = random.nextInt(indexes.length);
                int count = Math.min(random.nextInt(1, 4), statements.size() - indexes[shardIndex]);
                if (count == 0) {
                    continue;
                }
                String transaction =
                        String.join(";", statements.subList(indexes[shardIndex], indexes[shardIndex] + count));
                indexes[shardIndex] += count;
                remainingCount -= count;
                Shard shard = mirror.shards.get(shardIndex);
                shard.repeatsReadings = random.nextInt(4) == 0;
                history.append(" %d%s:%s".formatted(shardIndex, shard.repeatsReadings ? "r" : "", transaction));
                shard.runMigration(transaction);
                assertNamesakesOrRefusal(mirror, remainingCount > 0, history.toString());
            }
        }
    }

    private static List<String> generateStatements(SplittableRandom random) {
        List<String> names = List.of("t", "u", "v", "w");
        Set<String> usedNames = new TreeSet<>(Set.of("t", "u"));
        List<String> statements = new ArrayList<>();
        for (int count = random.nextInt(2, 7); statements.size() < count; ) {
            String name = names.get(random.nextInt(names.size()));
            String newName = names.get(random.nextInt(names.size()));
            if (usedNames.contains(name) && usedNames.add(newName)) {
                usedNames.remove(name);
                statements.add(name + ">" + newName);
            } else if (random.nextInt(3) == 0) {
                boolean isDrop = usedNames.remove(name) || !usedNames.add(name);
                statements.add((isDrop ? "-" : "+") + name);
            }
        }
        return statements;
    }

    private static void assertNamesakesOrRefusal(MigrationModel mirror, boolean mayRefuse, String history) {
        for (int index = 0; index < mirror.shards.size(); index++) {
            for (String name : mirror.shards.get(index).tables.keySet()) {
                String answer = mirror.queryTable(name);
                if (!mayRefuse || !answer.equals(REFUSED)) {
                    assertThat(answer)
                            .as(() -> "table %s after %s in %s".formatted(name, history, mirror.describeTables()))
                            .isNotEqualTo(REFUSED);
                    assertThat(answer.split(" ", -1)[index])
                            .as("table %s of shard %d after %s", name, index, history)
                            .isEqualTo(name);
                }
            }
        }
    }

    @Test
    void exchangeEndsWithAnyCommitBoundaries() {
        List<String> migrations = List.of("t>tmp;u>t;tmp>u", "t>tmp u>t tmp>u", "t>tmp;u>t tmp>u", "t>tmp u>t;tmp>u");
        for (int combination = 0; combination < 64; combination++) {
            MigrationModel mirror = new MigrationModel(3, "+t;+u");
            StringBuilder history = new StringBuilder();
            for (int index = 0; index < 3; index++) {
                String migration = migrations.get((combination >> (2 * index)) & 3);
                mirror.shards.get(index).runMigration(migration);
                assertNamesakesOrRefusal(
                        mirror,
                        index < 2,
                        history.append(migration).append(", ").toString());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"+copy t>old copy>t", "t>tmp u>t tmp>u", "t>old +t"})
    void swappedTableRefusesUntilTheOtherShardMigrates(String migration) {
        east.runMigration(migration);
        assertThat(model.queryTable("t")).isEqualTo(REFUSED);
        west.runMigration(migration);
        assertThat(model.queryTable("t")).isEqualTo("t t");
        assertThat(model.listTableNames()).containsExactlyInAnyOrderElementsOf(east.tables.keySet());
    }

    @Test
    void reloadGivesASwappedTableTheRowsOfAShardThatDoesNotMigrate() {
        east.runMigration("+copy t>old copy>t");
        west.reloadTable("t");
        assertThat(model.queryTable("t")).isEqualTo("t t");
        assertThat(model.queryTable("old")).isEqualTo("old -");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t>old;+t",
                "t>old +t",
                "t>old -old +t",
                "t>old old>older +t",
                "t>old +t;t.-amount;t.+amount",
                "+copy t>old copy>t",
                "+copy t>old copy>t +copy t>older copy>t",
                "t>old +t t>older +t",
                "t>tmp u>t tmp>u",
                "t>tmp tmp>t +tmp"
            })
    void nameKeepsItsViewExclusionAndReferenceSource(String migration) {
        excludeColumn("t", "secret");
        setReferenceSource("t");
        int viewId = createView("t");
        east.repeatsReadings = true;
        model.runOnAllShards(migration);
        assertThat(model.queryTable("t")).isEqualTo("t t");
        assertThat(model.listColumns("t")).extracting(ColumnSchema::name).containsExactly("id", "amount");
        assertThat(model.findTable("t").referenceSourceName()).isEqualTo("shard_0");
        assertViewReads(viewId, "t");
    }

    @Test
    void archiveOfAReferenceTableIsAReferenceTable() {
        setReferenceSource("t");
        model.runOnAllShards("t>old;+t");
        assertThat(model.findTable("old").referenceSourceName()).isEqualTo("shard_0");
    }

    @Test
    void copyKeepsItsOwnReferenceSource() {
        setReferenceSource("u");
        model.runOnAllShards("t>old u>t");
        assertThat(model.findTable("t").referenceSourceName()).isEqualTo("shard_0");
    }

    @Test
    void referenceSourceDoesNotPassThroughATemporaryName() {
        setReferenceSource("t");
        model.runOnAllShards("+a;+b t>tmp u>t tmp>u");
        model.runOnAllShards("a>tmp b>a tmp>b");
        assertThat(model.findTable("b").referenceSourceName()).isNull();
    }

    @Test
    void reusedNameInheritsNothingThatWasSetAfterItsRelease() {
        model.runOnAllShards("+import import>country");
        excludeColumn("country", "secret");
        setReferenceSource("country");
        int viewId = createView("country");
        model.runOnAllShards("+import import>refund");
        assertThat(model.findTable("refund").referenceSourceName()).isNull();
        assertThat(model.queryColumn("refund", "secret")).isEqualTo("secret secret");
        assertViewReads(viewId, "country");
    }

    @Test
    void viewFailsIfASimilarTableTakesANameThatItsTextLacks() {
        int viewId = createView("t");
        model.runOnAllShards("t>item item>old +item");
        assertThat(model.editor.getCatalog().views().get(viewId).binding().references())
                .isEmpty();
    }

    @Test
    void unrelatedTableInheritsNothingFromATemporaryName() {
        setReferenceSource("t");
        int viewId = createView("t");
        model.runOnAllShards("t>tmp tmp>item +tmp;tmp.amount>a;tmp.secret>b");
        assertThat(model.findTable("tmp").referenceSourceName()).isNull();
        assertViewReads(viewId, "item");
    }

    @ParameterizedTest
    @CsvSource({"t>old +t, 1", "t>old u>t, 0"})
    void movedViewExposesNoOtherMirroredTable(String migration, int expectedGrantCount) {
        int roleId = createRole(createView("t"));
        model.runOnAllShards(migration);
        assertThat(model.editor.getCatalog().roles().get(roleId).grants()).hasSize(expectedGrantCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"u>v", "u>tmp tmp>v", "u>v;+u"})
    void excludedTableStaysExcludedUnderANewName(String migration) {
        for (boolean isExcludingShardFirst : List.of(false, true)) {
            MigrationModel mirror = new MigrationModel(2, "+t;+u");
            mirror.shards.getLast().excludeTable("u");
            (isExcludingShardFirst ? mirror.shards.reversed() : mirror.shards)
                    .forEach(shard -> shard.runMigration(migration));
            assertThat(mirror.queryTable("v")).isEqualTo("v -");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-t;u>t", "t>old u>t", "-t u>t", "t>old;u>t", "t>old -old u>t"})
    void copyInExcludedTablesCanReplaceAMirroredTable(String migration) {
        for (String firstMigration : List.of("-t;u>t", "t>old u>t", "t>old;u>t")) {
            MigrationModel mirror = new MigrationModel(2, "+t;+u");
            mirror.shards.forEach(shard -> shard.excludeTable("u"));
            mirror.shards.getFirst().runMigration(firstMigration);
            mirror.shards.getLast().runMigration(migration);
            assertThat(mirror.editor.getCatalog().sources().values())
                    .as(firstMigration)
                    .allMatch(source -> source.origin().excludedTables().size() == 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"16384, -t", "16384, t>old", "20000, -t", "20000, t>old"})
    void unpublishedTableThatReplacesOneWithAGrantedViewAwaitsItsConfirmation(int oid, String removal) {
        model.runOnAllShards("-t;+t");
        createRole(createView("t"));
        east.runMigration(removal);
        east.tables.put("t", new MigrationModel.Table(oid));
        east.runMigration("t.+note");
        assertThat(model.editor.getBindings().getOrigin(model.getTableId("t")).refusals())
                .containsOnlyKeys(east.sourceId);
    }

    @ParameterizedTest
    @CsvSource({"-t;u>t, false", "-t;u>t, true", "t.-amount;t.secret>amount, false", "t.-amount;t.secret>amount, true"})
    void stagedSwapEndsGrantsOnlyAtItsActivation(String migration, boolean isActivated) {
        MigrationModel mirror = new MigrationModel(2, "+t;+u");
        CatalogEditor editor = mirror.editor;
        Shard staged = mirror.shards.getLast();
        editor.putSource(editor.getCatalog().sources().get(staged.sourceId).withStaged(true));
        int tableId = mirror.getTableId("t");
        int columnId = mirror.findColumnId("t", "amount");
        int roleId = editor.allocateId();
        for (List<Integer> columnIds : List.of(List.of(columnId), List.<Integer>of())) {
            List<Grant> grants = List.of(new Grant(Grant.Privilege.SELECT, tableId, columnIds));
            editor.putRole(new RoleDefinition(
                    roleId + columnIds.size(), "reader" + columnIds.size(), false, true, null, Map.of(), grants));
        }
        // A grant on the whole table covers any of its columns.
        List<Integer> roleIds = migration.contains(".") ? List.of(roleId + 1) : List.of(roleId, roleId + 1);
        BiPredicate<Integer, Boolean> canRead = (id, readsOnlyActiveSources) -> new RoleRights(
                        editor.getCatalog(), editor.getCatalog().roles().get(id), readsOnlyActiveSources)
                .canSelectColumn(tableId, columnId);
        staged.runMigration(migration);
        assertThat(roleIds).allMatch(id -> canRead.test(id, true) && !canRead.test(id, false));
        if (isActivated) {
            editor.putSource(editor.getCatalog().sources().get(staged.sourceId).withStaged(false));
            mirror.reconcileShards();
        } else {
            editor.removeObject(staged.sourceId);
        }
        StagedGrants.resolveGrants(editor);
        assertThat(roleIds).allMatch(id -> canRead.test(id, true) != isActivated);
    }

    @ParameterizedTest
    @CsvSource({"+t, true", "+u u>t, false"})
    void grantThatAStagedSwapSuspendsCoversOnlyANewTable(String thirdMigration, boolean isReadable) {
        MigrationModel mirror = new MigrationModel(3, "+other");
        CatalogEditor editor = mirror.editor;
        Shard staged = mirror.shards.get(1);
        mirror.shards.subList(0, 2).forEach(shard -> shard.runMigration("+t;+copy"));
        editor.putSource(editor.getCatalog().sources().get(staged.sourceId).withStaged(true));
        int tableId = mirror.getTableId("t");
        int columnId = mirror.findColumnId("t", "amount");
        int roleId = editor.allocateId();
        List<Grant> grants = List.of(new Grant(Grant.Privilege.SELECT, tableId, List.of(columnId)));
        editor.putRole(new RoleDefinition(roleId, "reader", false, true, null, Map.of(), grants));
        staged.runMigration("-t;copy>t");
        mirror.shards.getLast().runMigration(thirdMigration);

        assertThat(new RoleRights(
                                editor.getCatalog(), editor.getCatalog().roles().get(roleId))
                        .canSelectColumn(tableId, columnId))
                .isEqualTo(isReadable);
    }

    @Test
    void excludedCopyCanReplaceAMirroredTable() {
        model.excludeTable("u");
        model.runOnAllShards("t>old u>t");
        assertThat(model.queryTable("t")).isEqualTo("t t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t>old +t", "t>old;+t", "+copy t>old copy>t"})
    void tableThatAnOperatorRenamedFollowsItsNameOnTheSources(String migration) {
        TableEditor table = TableEditor.alterTable(model.findTable("t"));
        table.renameTable("invoice");
        model.editor.putTable(table.build());
        model.runOnAllShards(migration);
        assertThat(model.queryTable("invoice")).isEqualTo("t t");
        assertThat(model.queryTable("old")).isEqualTo("old old");
    }

    @Test
    void attachedTableRefusesUntilTheLastShardRemovesIt() {
        east.runMigration("+parent;t@parent");
        assertThat(model.queryTable("t")).isEqualTo(REFUSED);
        west.runMigration("+parent;t@parent");
        assertThat(model.listTableNames()).containsExactlyInAnyOrder("u", "parent");
    }

    @Test
    void attachedTableWithAViewRefusesUntilItIsReloaded() {
        createView("t");
        model.runOnAllShards("+parent;t@parent");
        assertThat(model.queryTable("t")).isEqualTo(REFUSED);
        model.shards.forEach(shard -> shard.reloadTable("t"));
        assertThat(model.queryTable("t")).isEqualTo("- -");
    }

    @Test
    void temporaryTableNameMergesNoUnrelatedTables() {
        east.runMigration("+import import>refund");
        west.runMigration("+import");
        assertThat(model.queryTable("refund")).isEqualTo("refund -");
        west.runMigration("import>voucher");
        assertThat(model.queryTable("refund")).isEqualTo("refund -");
        assertThat(model.queryTable("voucher")).isEqualTo("- voucher");
    }

    @Test
    void repeatedImportKeepsTheGrantsAndLeavesNoTable() {
        east.runMigration("+import import>refund");
        int roleId = createRole(model.getTableId("refund"));
        west.repeatsReadings = true;
        west.runMigration("+import import>refund");
        assertThat(model.queryTable("refund")).isEqualTo("refund refund");
        assertThat(model.listTableNames()).doesNotContain("import");
        assertThat(model.editor.getCatalog().roles().get(roleId).grants()).hasSize(1);
    }

    @Test
    void tableWithDifferentNewNamesRefusesUntilAReloadSplitsIt() {
        east.runMigration("t>refund");
        west.runMigration("t>voucher");
        assertThat(model.queryTable("refund")).isEqualTo(REFUSED);
        west.repeatsReadings = true;
        west.reloadTable("refund");
        assertThat(model.queryTable("refund")).isEqualTo("refund -");
        assertThat(model.queryTable("voucher")).isEqualTo("- voucher");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t.+tmp t.tmp>weight t.+tmp t.tmp>price", "t.+tmp;t.tmp>weight t.+tmp t.tmp>price"})
    void temporaryColumnNameShowsNoValueInAnotherColumn(String migration) {
        east.runMigration(migration);
        for (String step : List.of("t.+tmp", "t.tmp>weight", "t.+tmp")) {
            west.runMigration(step);
            assertThat(model.queryColumn("t", "price")).as(step).isIn(REFUSED, "price -");
        }
        west.runMigration("t.tmp>price");
        assertThat(model.queryColumn("t", "price")).isEqualTo("price price");
        assertThat(model.queryColumn("t", "weight")).isEqualTo("weight weight");
    }

    @Test
    void columnIsNotRenamedByALaterMigrationOfAnotherShard() {
        model.runOnAllShards("t.+tmp");
        east.runMigration("t.tmp>weight t.+tmp t.tmp>price");
        assertThat(model.queryColumn("t", "price")).isEqualTo(REFUSED);
        west.runMigration("t.tmp>weight t.+tmp t.tmp>price");
        assertThat(model.queryColumn("t", "price")).isEqualTo("price price");
        assertThat(model.queryColumn("t", "weight")).isEqualTo("weight weight");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t.+tmp t.tmp>", "t.amount>"})
    void columnWithDifferentNewNamesRefusesUntilAReloadSplitsIt(String migrationPrefix) {
        east.runMigration(migrationPrefix + "weight");
        west.runMigration(migrationPrefix + "price");
        assertThat(model.queryColumn("t", "weight")).isEqualTo(REFUSED);
        assertThat(model.queryColumn("t", "price")).isEqualTo(REFUSED);
        west.repeatsReadings = true;
        west.reloadTable("t");
        assertThat(model.queryColumn("t", "weight")).isEqualTo("weight -");
        assertThat(model.queryColumn("t", "price")).isEqualTo("- price");
    }

    @ParameterizedTest
    @CsvSource({"t.amount>a;t.a>b, t.amount>a t.a>b", "t.amount>a t.a>b, t.amount>a;t.a>b"})
    void columnIsReadableOnceItsNamesAgree(String eastMigration, String westMigration) {
        east.runMigration(eastMigration);
        assertThat(model.queryColumn("t", "b")).isEqualTo("b amount");
        west.runMigration(westMigration);
        assertThat(model.queryColumn("t", "b")).isEqualTo("b b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t.+copy t.-secret;t.copy>secret", "t.+copy t.secret>old t.copy>secret t.-old"})
    void renameDoesNotRestoreAnExcludedColumn(String migration) {
        excludeColumn("t", "secret");
        for (String step : migration.split(" ", -1)) {
            model.runOnAllShards(step);
        }
        assertThat(model.findTable("t").schema().columns())
                .extracting(ColumnSchema::name)
                .containsExactly("id", "amount");
    }

    @ParameterizedTest
    @CsvSource({
        "t.amount>old;t.secret>amount, t, amount",
        "t.-amount;t.secret>amount, t, amount",
        "t.-amount t.secret>amount, t, amount",
        "t.amount>x;t.secret>amount;t.x>secret, t, amount",
        "-u;t>u, u, secret",
        "-u;t>u;u.-amount;u.secret>amount, u, amount",
        "t>x;u>t;x>u, u, secret"
    })
    void excludedColumnStaysOutUnderAMirroredName(String migration, String tableName, String columnName) {
        excludeColumn("t", "secret");
        for (Shard shard : model.shards) {
            shard.runMigration(migration);
            assertThat(model.findColumnId(tableName, columnName)).isZero();
        }
        addColumn(tableName, columnName);
        assertThat(model.queryColumn(tableName, columnName)).isEqualTo(columnName + " " + columnName);
    }

    @Test
    void renamedExcludedColumnFillsTheColumnThatAnOperatorHasAdded() {
        excludeColumn("t", "secret");
        east.runMigration("t.secret>code");
        addColumn("t", "code");
        west.runMigration("t.secret>code");
        assertThat(model.queryColumn("t", "code")).isEqualTo("code code");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reloadThatMovesRowsKeepsOnlyTheGrantsOfTheirReaders(boolean readsFormerTable) {
        east.runMigration("t>archive +t");
        int roleId = createRole(model.getTableId("t"));
        RoleDefinition role = model.editor.getCatalog().roles().get(roleId);
        List<Grant> grants = new ArrayList<>(role.grants());
        if (readsFormerTable) {
            grants.add(new Grant(Grant.Privilege.SELECT, model.getTableId("archive"), List.of()));
        }
        model.editor.putRole(role.withGrants(grants));
        west.reloadTable("t");
        assertThat(model.queryTable("t")).isEqualTo("t t");
        assertThat(model.editor.getCatalog().roles().get(roleId).grants()).hasSize(readsFormerTable ? 2 : 0);
    }

    @Test
    void renameDoesNotRestoreAnExcludedTable() {
        model.excludeTable("t");
        model.runOnAllShards("+copy -t;copy>t");
        assertThat(model.listTableNames()).doesNotContain("t");
        assertThat(model.queryTable("copy")).isEqualTo(REFUSED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t.amount>x;t.secret>amount;t.x>secret", "t.amount>old;t.secret>amount"})
    void backfillOfARenamedExcludedColumnStaysOut(String renames) {
        excludeColumn("t", "secret");
        for (Shard shard : model.shards) {
            shard.runMigration(renames + ";t.+copy;t.-amount;t.copy>amount");
            assertThat(model.findColumnId("t", "amount")).isZero();
        }
        addColumn("t", "amount");
        assertThat(model.queryColumn("t", "amount")).isEqualTo("amount amount");
    }

    private void excludeColumn(String tableName, String columnName) {
        TableEditor table = TableEditor.alterTable(model.findTable(tableName));
        table.dropColumn(columnName);
        model.editor.putTable(table.build());
        TableOrigin.Builder origin = new TableOrigin.Builder(
                model.editor.getBindings().getOrigin(model.getTableId(tableName)), model.editor.getCatalog());
        origin.excludedColumnNames.add(columnName);
        model.editor.putOrigin(model.getTableId(tableName), origin.build());
        model.reconcileShards();
    }

    private void addColumn(String tableName, String columnName) {
        TableEditor table = TableEditor.alterTable(model.findTable(tableName));
        table.addColumn(new ColumnSchema(0, columnName, DataType.INTEGER, true, null));
        model.editor.putTable(table.build());
        model.reconcileShards();
    }

    private void setReferenceSource(String tableName) {
        model.editor.putTable(model.findTable(tableName).withReferenceSource("shard_0"));
    }

    private int createView(String tableName) {
        ViewBinding.Column column =
                ViewBinding.Column.of(1, model.findColumnId(tableName, "amount"), "amount", DataType.INTEGER);
        int viewId = model.editor.allocateId();
        model.editor.putView(new ViewDefinition(
                viewId,
                "public",
                "report",
                List.of("amount"),
                "SELECT amount FROM " + tableName,
                List.of(model.getTableId(tableName)),
                new ViewBinding(
                        "UTC",
                        0,
                        List.of(new ViewBinding.Reference(null, tableName, 0, null, 3, 4, List.of(column))))));
        return viewId;
    }

    private int createRole(int relationId) {
        int roleId = model.editor.allocateId();
        List<Grant> grants = List.of(new Grant(Grant.Privilege.SELECT, relationId, List.of()));
        model.editor.putRole(new RoleDefinition(roleId, "reader", false, true, null, Map.of(), grants));
        return roleId;
    }

    private void assertViewReads(int viewId, String tableName) {
        ViewDefinition view = model.editor.getCatalog().views().get(viewId);
        assertThat(view.referencedRelationIds()).containsExactly(model.getTableId(tableName));
        assertThat(view.binding().references().getFirst().columns())
                .containsExactly(
                        ViewBinding.Column.of(1, model.findColumnId(tableName, "amount"), "amount", DataType.INTEGER));
    }
}
