package io.livemirror.connector.runtime.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.ViewDefinition;
import io.livemirror.connector.runtime.table.PublishedColumn;
import io.livemirror.connector.runtime.table.PublishedTable;
import io.livemirror.connector.runtime.table.TableHierarchy;
import io.livemirror.core.schema.RenamedLabel;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.EnumType;
import io.livemirror.core.type.TypeKind;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.protocol.transport.FeatureRange;
import io.livemirror.sql.relation.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A view's enum constant 'a', while two modelled shards run the same migrations of the enum. */
class LabelLineageTest {
    private static final int HISTORY_COUNT = 60;
    private static final int MIGRATION_COUNT = 8;
    private static final Definition INITIAL = new Definition("plan", List.of("a", "b"), List.of(0, 1));
    private static final Definition EXCHANGED = new Definition("plan", List.of("b", "a"), List.of(0, 1));

    /** The constant means the value 0. */
    private record Definition(String name, List<String> labels, List<Integer> values) {}

    private CatalogEditor editor;
    private int tableCount = 1;

    /** The type of the second table, if it differs from the first's. */
    private Definition otherDefinition;

    private int columnNumber = 2;
    private String columnName = "plan";

    @ParameterizedTest
    @CsvSource({"2, false, false", "1, true, false", "1, false, true", "2, true, true"})
    void constantKeepsItsValue(int enumTableCount, boolean losesReadings, boolean replacesSources) {
        tableCount = enumTableCount;
        for (int seed = 0; seed < HISTORY_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Definition> definitions = generateDefinitions(random);
            createCatalog();
            ModelShard[] shards = {new ModelShard(INITIAL, false), new ModelShard(INITIAL, false)};
            createView();
            int[] indexes = {0, 0};
            while (indexes[0] + indexes[1] < 2 * MIGRATION_COUNT) {
                int shardIndex = random.nextInt(2);
                indexes[shardIndex] = Math.min(indexes[shardIndex] + 1, MIGRATION_COUNT);
                Definition definition = definitions.get(indexes[shardIndex]);
                ModelShard shard = shards[shardIndex];
                shard.readDefinition(definition, !losesReadings || !shard.isSaved || random.nextBoolean());
                if (replacesSources && random.nextInt(3) == 0) {
                    editor.removeObject(shard.sourceId);
                    shards[shardIndex] = new ModelShard(definition, false);
                }
                List<String> labels = IntStream.of(indexes)
                        .mapToObj(definitions::get)
                        .map(each -> each.labels.get(each.values.indexOf(0)))
                        .distinct()
                        .toList();
                assertThat(resolveConstant("plan"))
                        .as("seed %d, shards at %d and %d of %s", seed, indexes[0], indexes[1], definitions)
                        .isEqualTo(labels.size() == 1 ? labels.getFirst() : null);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"a", "c"})
    void newDefinitionDoesNotGetARevertedLabel(String label) {
        createCatalog();
        ModelShard shard = new ModelShard(INITIAL, false);
        createView();
        shard.readDefinition(EXCHANGED, true);
        shard.readDefinition(INITIAL, true);
        shard.readDefinition(new Definition("plan", List.of(label, "b", "d"), List.of(5, 6, 7)), true);
        assertThat(resolveConstant("plan")).isEqualTo("a");
    }

    @Test
    void constantKeepsItsLabelWhenAColumnIsConvertedToANewType() {
        createCatalog();
        ModelShard shard = new ModelShard(INITIAL, false);
        createView();
        shard.readDefinition(EXCHANGED, true);
        for (String name : List.of("new_plan", "plan")) {
            shard.readDefinition(new Definition(name, List.of("b", "a", "c"), List.of(5, 6, 7)), true);
            assertThat(resolveConstant(name)).isEqualTo("b");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "table0, 2, plan, b",
        "table0, 3, plan, b",
        "table0, 3, new_plan, b",
        "table1, 2, plan, a",
        "table0 table1, 2, plan,"
    })
    void conversionToTheEnumOfAnotherTableChangesOnlyTheColumnsViews(
            String tableNames, int number, String name, String expectedLabel) {
        List<ModelShard> shards = createShardsWithTwoEnums(tableNames);
        shards.forEach(shard -> shard.readDefinition(EXCHANGED, true));
        columnNumber = number;
        columnName = name;
        for (ModelShard shard : shards) {
            shard.readDefinition(otherDefinition, false);
            shard.readDefinition(otherDefinition, true);
        }
        assertThat(resolveConstant("tier")).isEqualTo(expectedLabel);
    }

    @Test
    void conversionDoesNotGiveAConstantTheRenamesOfTheOtherEnum() {
        List<ModelShard> shards = createShardsWithTwoEnums("table0");
        otherDefinition = new Definition("tier", INITIAL.labels, otherDefinition.values);
        shards.forEach(shard -> shard.readDefinition(INITIAL, true));
        shards.forEach(shard -> shard.readDefinition(otherDefinition, true));
        assertThat(resolveConstant("tier")).isEqualTo("a");
    }

    @ParameterizedTest
    @CsvSource({"true, b", "false, a"})
    void constantKeepsItsLabelWhileItsColumnIsText(boolean isRenamed, String expectedLabel) {
        List<ModelShard> shards = createShardsWithTwoEnums("table0");
        Definition text = new Definition("text", List.of(), List.of());
        for (Definition definition : List.of(isRenamed ? EXCHANGED : INITIAL, text, otherDefinition)) {
            shards.forEach(shard -> shard.readDefinition(definition, true));
        }
        assertThat(resolveConstant("tier")).isEqualTo(expectedLabel);
    }

    @Test
    void enumCanReachAFormerDefinitionOfAnother() {
        List<ModelShard> shards = createShardsWithTwoEnums("table0 table1");
        Definition renamed = new Definition("grade", List.of("c", "b"), INITIAL.values);
        shards.forEach(shard -> shard.readDefinition(renamed, true));
        for (List<String> labels : List.of(EXCHANGED.labels, INITIAL.labels)) {
            otherDefinition = new Definition("plan", labels, otherDefinition.values);
            shards.forEach(shard -> shard.readDefinition(renamed, true));
        }
        assertThat(resolveConstant("plan")).isEqualTo("b");
        assertThat(resolveConstant("grade")).isEqualTo("c");
    }

    /** The view reads the enum columns of {@code tableNames}, which spaces separate. */
    private List<ModelShard> createShardsWithTwoEnums(String tableNames) {
        tableCount = 2;
        otherDefinition = new Definition("tier", EXCHANGED.labels, List.of(5, 6));
        createCatalog();
        List<ModelShard> shards = List.of(new ModelShard(INITIAL, false), new ModelShard(INITIAL, false));
        List<Integer> tableIds = new ArrayList<>();
        List<ViewBinding.Reference> references = new ArrayList<>();
        for (String name : tableNames.split(" ", -1)) {
            TableSchema table = editor.getCatalog().findTable("public", name).schema();
            ViewBinding.Column column =
                    ViewBinding.Column.of(1, table.columns().get(1).id(), "plan", null);
            references.add(
                    new ViewBinding.Reference(null, name, tableIds.size(), null, 2, column.id() + 1, List.of(column)));
            tableIds.add(table.id());
        }
        createView();
        ViewDefinition view = editor.getCatalog().findView("public", "v");
        editor.putView(view.withReferencedRelationIds(tableIds)
                .withBinding(view.binding().withReferences(references)));
        return shards;
    }

    @Test
    void repeatedReadingDoesNotChangeANewerView() {
        createCatalog();
        ModelShard shard = new ModelShard(INITIAL, false);
        shard.readDefinition(EXCHANGED, false);
        createView();
        shard.readDefinition(EXCHANGED, true);
        assertThat(resolveConstant("plan")).isEqualTo("a");
    }

    @ParameterizedTest
    @CsvSource({"false,", "true, a"})
    void constantOfTwoValuesIsAmbiguousUnlessOneSourceIsStaged(boolean isStaged, String expectedLabel) {
        createCatalog();
        new ModelShard(INITIAL, false).readDefinition(EXCHANGED, true);
        ModelShard lagging = new ModelShard(INITIAL, isStaged);
        createView();
        lagging.readDefinition(EXCHANGED, true);
        assertThat(resolveConstant("plan")).isEqualTo(expectedLabel);
    }

    @Test
    void shardThatHasAlsoRenamedTheTypeCounts() {
        createCatalog();
        ModelShard first = new ModelShard(INITIAL, false);
        ModelShard second = new ModelShard(INITIAL, false);
        createView();
        Definition renamed = new Definition("tariff", List.of("c", "b"), INITIAL.values);
        first.readDefinition(renamed, true);
        assertThat(resolveConstant("plan")).isNull();
        second.readDefinition(renamed, true);
        assertThat(resolveConstant("tariff")).isEqualTo("c");
    }

    /** Each migration adds a value, or renames any number of them. */
    private static List<Definition> generateDefinitions(SplittableRandom random) {
        List<Definition> definitions = new ArrayList<>(List.of(INITIAL));
        while (definitions.size() <= MIGRATION_COUNT) {
            List<String> labels = new ArrayList<>(definitions.getLast().labels);
            List<Integer> values = new ArrayList<>(definitions.getLast().values);
            int index = random.nextInt(labels.size() + 1);
            labels.add(
                    index,
                    IntStream.range('a', 'z')
                            .mapToObj(Character::toString)
                            .filter(label -> !labels.contains(label))
                            .findFirst()
                            .orElseThrow());
            if (random.nextInt(4) == 0) {
                values.add(index, values.size());
            } else {
                Collections.shuffle(labels, random);
                labels.removeLast();
            }
            definitions.add(new Definition("plan", labels, values));
        }
        return definitions;
    }

    private void createCatalog() {
        editor = new CatalogEditor(Catalog.createInitial("cluster"));
        editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "a", false));
        editor.registerFeatures(1, FeatureRange.SUPPORTED);
    }

    private void createView() {
        editor.putView(new ViewDefinition(
                editor.allocateId(),
                "public",
                "v",
                List.of("x"),
                "SELECT 'a'::plan",
                List.of(),
                new ViewBinding("UTC", 0, List.of())));
    }

    private String resolveConstant(String typeName) {
        Relation.View view = (Relation.View) new SearchPath(List.of()).findRelation(editor.getCatalog(), "public", "v");
        for (RenamedLabel rename : view.binding().renamedLabels()) {
            if (rename.matchesConstant("public." + typeName, "a")) {
                return rename.currentLabel();
            }
        }
        return "a";
    }

    private final class ModelShard {
        final int sourceId;
        Map<String, TableMapping> mappings = Map.of();
        boolean isSaved;

        ModelShard(Definition definition, boolean isStaged) {
            sourceId = editor.createSource(
                            "shard" + editor.allocateId(),
                            isStaged,
                            new SourceOrigin("postgres", "", Map.of(), Map.of(), null, 0))
                    .id();
            readDefinition(definition, true);
        }

        /** Without {@code savesMappings}, the connector stops between its edit of the catalog and the log's entry. */
        void readDefinition(Definition definition, boolean savesMappings) {
            PublicationReconciler.Input input = new PublicationReconciler.Input(
                    sourceId,
                    new TestTables(IntStream.range(0, tableCount)
                            .mapToObj(index -> createTable(
                                    index, index == 1 && otherDefinition != null ? otherDefinition : definition))
                            .toList()),
                    new MemberSizes(Set.of(), Set.of(), 0, 0, Map.of()),
                    mappings,
                    null,
                    Map.of(),
                    _ -> 0,
                    _ -> false,
                    (_, _, _) -> Map.of(),
                    (_, _, _) -> true,
                    (_, _, _) -> Set.of(),
                    (_, _) -> true,
                    true,
                    Set.of(),
                    () -> 1);
            Map<String, TableMapping> results = new HashMap<>();
            PublicationReconciler.reconcileTables(input, editor)
                    .forEach(
                            (name, result) -> results.put(name, result.mapping().withLoaded(true)));
            isSaved = savesMappings;
            mappings = savesMappings ? results : mappings;
        }

        private PublishedTable createTable(int tableIndex, Definition definition) {
            DataType type = DataType.of(TypeKind.ENUM)
                    .withDetails(new EnumType("public", definition.name, definition.name, definition.labels));
            List<String> enumLabels = IntStream.range(0, definition.labels.size())
                    .mapToObj(index ->
                            (sourceId * 100 + definition.values.get(index)) + ":" + definition.labels.get(index))
                    .sorted()
                    .toList();
            List<PublishedColumn> columns = List.of(
                    new PublishedColumn(1, "id", 23, -1, DataType.INTEGER, null, "", List.of(), false),
                    new PublishedColumn(
                            tableIndex == 0 ? columnNumber : 2,
                            tableIndex == 0 ? columnName : "plan",
                            90,
                            -1,
                            enumLabels.isEmpty() ? DataType.TEXT : type,
                            null,
                            "1",
                            enumLabels,
                            false));
            return new PublishedTable(
                    PublishedTable.FIRST_USER_OID + tableIndex,
                    "public",
                    "table" + tableIndex,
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
                    columnNumber);
        }
    }
}
