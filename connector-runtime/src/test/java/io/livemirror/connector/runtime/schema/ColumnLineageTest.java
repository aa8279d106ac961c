package io.livemirror.connector.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.Grant;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.TableHierarchy;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.transport.FeatureRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A view and a grant of the column price, while two modelled shards run one migration in random interleavings. */
class ColumnLineageTest {
    private static final int INTERLEAVING_COUNT = 40;
    private static final int PRICE_NUMBER = 2;
    private static final int COPY_NUMBER = 4;

    private CatalogEditor editor;
    private List<ModelShard> shards;

    /**
     * In {@code migration}, +a adds, -a drops and a>b renames a column, and a space is a reading. The column copy equals price.
     * With an odd seed, connectors stop between their edit of the catalog and the log's entry, and so repeat readings.
     */
    @ParameterizedTest
    @CsvSource({
        "price>old +price, old, old",
        "price>old;+price, old, old",
        "price>x;cost>price;x>cost, cost, cost",
        "price>x cost>price x>cost, cost, cost",
        "price>x;cost>price;x>cost price>x;cost>price;x>cost, price, price",
        "price>old cost>price, old, old",
        "-price +price,,",
        "-price cost>price,,",
        "-price;cost>price,,",
        "price>old cost>price -old,,",
        "-price copy>price, price,",
        "-price;copy>price, price,",
        "price>old;copy>price -old, price,",
        "price>old copy>price -old, price,",
        "+tmp -price tmp>price, price,",
        "+tmp price>old;tmp>price -old, price,",
        "+tmp price>old tmp>price -old, price,",
    })
    void shardsEndLikeASingleShard(String migration, String expectedViewColumn, String expectedGrantedColumn) {
        for (int seed = 0; seed < INTERLEAVING_COUNT; seed++) {
            createCatalog();
            SplittableRandom random = new SplittableRandom(seed);
            List<String> steps = List.of(migration.split(" "));
            StringBuilder history = new StringBuilder(migration + ", seed " + seed + ":");
            while (shards.stream().anyMatch(shard -> shard.stepIndex < steps.size())) {
                ModelShard shard = shards.get(random.nextInt(shards.size()));
                if (shard.stepIndex < steps.size()) {
                    history.append(" ").append(shards.indexOf(shard));
                    shard.alterTable(steps.get(shard.stepIndex++));
                    if (seed % 2 == 1 && random.nextBoolean()) {
                        history.append("r");
                        shard.reconcileTable();
                    }
                    shard.mappings = shard.reconcileTable();
                    reconcileShards();
                    assertThat(listGrantedIds())
                            .as("%s", history)
                            .allSatisfy(id -> shards.forEach(other ->
                                    assertThat(other.findColumnNumber(id)).isIn(0, PRICE_NUMBER)));
                }
            }
            ViewBinding.Column column = editor.getCatalog()
                    .views()
                    .firstEntry()
                    .getValue()
                    .binding()
                    .references()
                    .getFirst()
                    .columns()
                    .getFirst();
            assertThat(shards.stream()
                            .map(shard -> shard.findColumnName(
                                    column.getTarget(shard.sourceId).id())))
                    .as("view after %s", history)
                    .contains(expectedViewColumn)
                    .allMatch(name -> expectedViewColumn == null || expectedViewColumn.equals(name));
            assertThat(listGrantedIds().stream()
                            .map(shards.getFirst()::findColumnName)
                            .filter(Objects::nonNull))
                    .as("grants after %s", history)
                    .containsExactlyElementsOf(
                            Stream.ofNullable(expectedGrantedColumn).toList());
        }
    }

    private void createCatalog() {
        editor = new CatalogEditor(Catalog.createInitial("cluster"));
        editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
        editor.registerFeatures(1, FeatureRange.SUPPORTED);
        shards = List.of(new ModelShard("east"), new ModelShard("west"));
        reconcileShards();
        int tableId = editor.getCatalog().tables().firstKey();
        ViewBinding.Reference reference = new ViewBinding.Reference(
                null,
                "item",
                0,
                null,
                4,
                5,
                List.of(ViewBinding.Column.of(1, PRICE_NUMBER, "price", DataType.INTEGER)));
        editor.putView(new ViewDefinition(
                editor.allocateId(),
                "public",
                "report",
                List.of("price"),
                "SELECT price FROM item",
                List.of(tableId),
                new ViewBinding("UTC", 0, List.of(reference))));
        editor.putRole(new RoleDefinition(
                editor.allocateId(),
                "reader",
                false,
                true,
                null,
                Map.of(),
                List.of(new Grant(Grant.Privilege.SELECT, tableId, List.of(PRICE_NUMBER)))));
    }

    /** Each connector follows the other's edits. */
    private void reconcileShards() {
        for (int round = 0; round < 3; round++) {
            shards.forEach(shard -> shard.mappings = shard.reconcileTable());
        }
    }

    private List<Integer> listGrantedIds() {
        return editor.getCatalog().roles().lastEntry().getValue().grants().stream()
                .filter(grant -> grant.privilege() == Grant.Privilege.SELECT)
                .flatMap(grant -> grant.columnIds().stream())
                .toList();
    }

    private final class ModelShard {
        final int sourceId;
        final SortedMap<Integer, String> names = new TreeMap<>(Map.of(1, "id", 2, "price", 3, "cost", 4, "copy"));
        int maxColumnNumber = names.size();
        int stepIndex;
        Map<String, TableMapping> mappings = Map.of();

        ModelShard(String name) {
            sourceId = editor.createSource(name, false, new SourceOrigin("postgres", "", Map.of(), Map.of(), null, 0))
                    .id();
        }

        void alterTable(String actions) {
            for (String action : actions.split(";", -1)) {
                String[] operands = action.split(">", -1);
                switch (action.charAt(0)) {
                    case '+' -> names.put(++maxColumnNumber, action.substring(1));
                    case '-' -> names.values().remove(action.substring(1));
                    default -> names.replaceAll((_, name) -> name.equals(operands[0]) ? operands[1] : name);
                }
            }
        }

        int findColumnNumber(int columnId) {
            return mappings.values().stream()
                    .flatMap(mapping -> mapping.columnIds().entrySet().stream())
                    .filter(entry -> entry.getValue() == columnId)
                    .mapToInt(Map.Entry::getKey)
                    .findFirst()
                    .orElse(0);
        }

        String findColumnName(int columnId) {
            return names.get(findColumnNumber(columnId));
        }

        Map<String, TableMapping> reconcileTable() {
            List<PublishedColumn> columns = new ArrayList<>();
            names.forEach((number, name) -> columns.add(
                    new PublishedColumn(number, name, 23, -1, DataType.INTEGER, null, "", List.of(), false)));
            PublishedTable table = new PublishedTable(
                    PublishedTable.FIRST_USER_OID,
                    "public",
                    "item",
                    false,
                    columns,
                    List.of("id"),
                    null,
                    0,
                    "",
                    Map.of(),
                    Map.of(),
                    false,
                    List.of(),
                    TableHierarchy.NONE,
                    maxColumnNumber);
            PublicationReconciler.Input input = new PublicationReconciler.Input(
                    sourceId,
                    new TestTables(List.of(table)),
                    new MemberSizes(Set.of(), Set.of(), 0, 0, Map.of()),
                    mappings,
                    null,
                    Map.of(),
                    _ -> 0,
                    _ -> false,
                    (_, _, _) -> Map.of(),
                    (_, _, _) -> true,
                    (_, columnId, candidateIds) -> candidateIds.stream()
                            .filter(id ->
                                    findColumnNumber(columnId) == PRICE_NUMBER && findColumnNumber(id) == COPY_NUMBER)
                            .collect(Collectors.toSet()),
                    (_, _) -> true,
                    true,
                    Set.of(),
                    () -> 1);
            Map<String, TableMapping> results = new HashMap<>();
            PublicationReconciler.reconcileTables(input, editor)
                    .forEach(
                            (name, result) -> results.put(name, result.mapping().withLoaded(true)));
            return results;
        }
    }
}
