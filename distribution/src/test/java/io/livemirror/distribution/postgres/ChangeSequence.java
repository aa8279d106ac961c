package io.livemirror.distribution.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One seed's DDL and DML, in a schema of its own. All shards run the same migrations, each at its own pace. */
final class ChangeSequence {
    final String schemaName;
    /** Everything that happened, for the report of a failure. */
    final List<String> history = new ArrayList<>();

    final List<ShardHistory> shardHistories;
    volatile long changeNanos = System.nanoTime();

    private final Random random;
    final MigrationGenerator generator;
    private final List<String> scripts = new ArrayList<>();
    private final Map<String, String> observedNames = new HashMap<>();
    private final Set<List<String>> observedRenames = new HashSet<>();
    private final int[] nextScriptIndexes;

    ChangeSequence(long seed, int shardCount, SortedMap<String, String> sampleLiterals) {
        schemaName = "seed_" + seed;
        random = new Random(new SplittableRandom(seed).nextLong());
        generator = new MigrationGenerator(new Random(random.nextLong()), sampleLiterals);
        nextScriptIndexes = new int[shardCount];
        shardHistories = Stream.generate(() -> new ShardHistory(schemaName))
                .limit(shardCount)
                .toList();
    }

    void createTables(List<Connection> shards) throws SQLException {
        String script = "CREATE SCHEMA " + schemaName + "; " + generator.generateCreation() + "; ";
        for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
            executeTransaction(shards, shardIndex, script + formatChanges(25));
        }
    }

    /** Runs a few steps on each shard. A transaction can have several, and changes of rows between them. */
    void runSteps(List<Connection> shards) throws SQLException {
        for (int count = 0; count < 2 * shards.size(); count++) {
            int shardIndex = random.nextInt(shards.size());
            StringJoiner transaction = new StringJoiner("; ");
            for (int stepCount = 1 + random.nextInt(4); stepCount > 0; stepCount--) {
                transaction.add(random.nextBoolean() ? takeScript(shardIndex) : formatChanges(1 + random.nextInt(6)));
                if (stepCount == 1 || random.nextInt(3) > 0) {
                    executeTransaction(shards, shardIndex, transaction.toString());
                    transaction = new StringJoiner("; ");
                }
            }
        }
    }

    /** Returns whether all shards have finished the same migrations. */
    boolean isMigrated() {
        return Arrays.stream(nextScriptIndexes).allMatch(index -> index == scripts.size());
    }

    void finishMigrations(List<Connection> shards) throws SQLException {
        for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
            finishMigrations(shards, shardIndex);
        }
    }

    /** Prepares a migrated sequence for {@link #runBurst}. A column that other shards have is replaced by a fill instead. */
    void addBurstColumn(List<Connection> shards) throws SQLException {
        scripts.add(generator.generateBurstColumn());
        finishMigrations(shards, 0);
    }

    /** Runs, on the first shard, steps that undo each other in the catalog and have changes of rows between them. */
    void runBurst(List<Connection> shards) throws SQLException {
        scripts.addAll(generator.generateBurst(formatChanges(12)));
        finishMigrations(shards, 0);
    }

    /** Removes a partition or a column on a shard that then fails over to a standby without that change. */
    void runLostDdl(List<Connection> shards, int shardIndex) throws SQLException {
        executeTransaction(shards, shardIndex, generator.formatRemoval());
    }

    /** Records the name that an object has at a check, which the mirror has seen too. */
    void observeName(String objectId, String name) {
        String oldName = observedNames.put(objectId, name);
        if (oldName != null) {
            observedRenames.add(List.of(oldName, name));
        }
    }

    boolean hasObservedRename(String oldName, String newName) {
        return observedRenames.contains(List.of(oldName, newName));
    }

    /** Returns whether the shard has run the script that introduces {@code name}. */
    boolean hasIntroduced(int shardIndex, String name) {
        return scripts.subList(0, nextScriptIndexes[shardIndex]).stream()
                .anyMatch(Pattern.compile("\\b" + name + "\\b").asPredicate());
    }

    private void finishMigrations(List<Connection> shards, int shardIndex) throws SQLException {
        while (nextScriptIndexes[shardIndex] < scripts.size()) {
            executeTransaction(shards, shardIndex, takeScript(shardIndex));
        }
    }

    private String takeScript(int shardIndex) {
        if (nextScriptIndexes[shardIndex] == scripts.size()) {
            scripts.addAll(generator.generateMigration());
        }
        return scripts.get(nextScriptIndexes[shardIndex]++);
    }

    private String formatChanges(int changeCount) {
        return "SELECT generator.change_rows('%s', %d / 1e6, %d)"
                .formatted(schemaName, random.nextInt(1_000_000), changeCount);
    }

    private void executeTransaction(List<Connection> shards, int shardIndex, String script) throws SQLException {
        history.add("shard_" + shardIndex + ": " + script);
        shardHistories
                .get(shardIndex)
                .executeTransaction(shards.get(shardIndex), "SET search_path = " + schemaName + "; " + script);
        changeNanos = System.nanoTime();
    }
}
