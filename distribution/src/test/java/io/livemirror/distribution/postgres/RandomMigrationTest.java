package io.livemirror.distribution.postgres;

import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Sql;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestPostgres;
import io.livemirror.distribution.postgres.SequenceChecker.Outcome;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;

/**
 * Runs seeded sequences of DDL and DML on three shards, while the mirror and the shards fail. A group of sequences shares
 * each fault, and ends with a burst of DDL under synchronous replication and a failover that loses DDL. The properties {@code migration.firstSeed} and {@code migration.sequenceCount} select a longer run.
 */
class RandomMigrationTest {
    private static final int GROUP_SIZE = Integer.getInteger("migration.groupSize", 20);
    private static final int ROUND_COUNT = 4;
    private static final int THREAD_COUNT = 4;

    /** Two periodic readings of the catalog, which continue while the stream waits for a standby. */
    private static final long LOST_DDL_MILLIS = 1000;

    private static final int FIRST_SEED = Integer.getInteger("migration.firstSeed", 0);
    private static final int SEQUENCE_COUNT = Integer.getInteger("migration.sequenceCount", 2 * GROUP_SIZE);
    private static final List<Integer> VERSIONS =
            List.of(TestPostgres.NEWEST_VERSION, TestPostgres.OLDEST_VERSION, TestPostgres.NEWEST_VERSION);

    private enum Fault {
        NODE_CRASH,
        SOURCE_CRASH,
        MIRROR_STOP,
        SOURCE_STOP,
        MIRROR_CRASH,
        SOURCE_FAILOVER
    }

    @FunctionalInterface
    private interface SequenceAction {
        void runAction(ChangeSequence sequence, List<Connection> shards, Connection mirror) throws Exception;
    }

    private final List<TestPostgres> servers = new ArrayList<>();
    private final SortedMap<String, String> sampleLiterals = new TreeMap<>();
    private final Map<String, Integer> outcomeCounts = new ConcurrentSkipListMap<>();
    private final Set<String> failedSchemaNames = ConcurrentHashMap.newKeySet();
    private List<ChangeSequence> sequences = List.of();
    private TestCluster cluster;

    @BeforeEach
    void startServers() throws Exception {
        cluster = new TestCluster();
        for (int version : VERSIONS) {
            servers.add(new TestPostgres(version));
            Shard shard = Shard.create(servers.getLast(), "shard_" + (servers.size() - 1));
            try (InputStream script = getClass().getResourceAsStream("random-changes.sql")) {
                shard.execute(new String(script.readAllBytes(), StandardCharsets.UTF_8));
            }
            cluster.execute(shard.formatCreateSource() + " WITH (heartbeat_interval_ms = 20)");
        }
        getShard(2).execute("ALTER PUBLICATION mirror SET (publish_generated_columns = stored)");
        for (String row : getShard(0).queryRows("SELECT type, quote_literal(texts[1]) FROM generator.sample")) {
            sampleLiterals.put(row.substring(0, row.indexOf('|')), row.substring(row.indexOf('|') + 1));
        }
    }

    @AfterEach
    void stopServers() {
        CloseHelper.close(cluster);
        CloseHelper.closeAll(servers);
    }

    @Test
    @Timeout(value = 1, unit = TimeUnit.DAYS)
    void eachTableEqualsItsSourcesOrNamesARemedyThatWorks() throws Exception {
        for (int seed = FIRST_SEED; seed < FIRST_SEED + SEQUENCE_COUNT; seed += GROUP_SIZE) {
            runGroup(seed);
            System.out.printf(
                    "Seeds %d to %d: %d failed; first queries: %s%n",
                    FIRST_SEED, seed + GROUP_SIZE - 1, failedSchemaNames.size(), outcomeCounts);
        }
        assertThat(failedSchemaNames)
                .as("sequences whose history is in the output")
                .isEmpty();
        assertThat(outcomeCounts).containsKey("without a fault: " + Outcome.EQUAL);
        assertThat(outcomeCounts.get("during migrations: ANSWERED")).isPositive();
    }

    private void runGroup(int firstSeed) throws Exception {
        int groupIndex = firstSeed / GROUP_SIZE;
        SplittableRandom random = new SplittableRandom(firstSeed);
        for (int index = 0; index < servers.size(); index++) {
            getShard(index)
                    .execute("ALTER PUBLICATION mirror SET (publish_via_partition_root = %s)"
                            .formatted(random.nextBoolean()));
        }
        sequences = IntStream.range(firstSeed, firstSeed + GROUP_SIZE)
                .mapToObj(seed -> new ChangeSequence(seed, servers.size(), sampleLiterals))
                .toList();
        runOnSequences(false, (sequence, shards, _) -> sequence.createTables(shards));
        runOnSequences(true, RandomMigrationTest::checkAfterLoads);
        String url = cluster.getNode(1).formatJdbcUrl();
        AnswerSampler sampler =
                new AnswerSampler(sequences, () -> prepareConnection(DriverManager.getConnection(url)), firstSeed);
        List<Integer> rounds =
                new ArrayList<>(IntStream.range(0, ROUND_COUNT).boxed().toList());
        Collections.shuffle(rounds, random);
        for (int round : rounds) {
            if (round == 0) {
                runOnSequences(true, (sequence, shards, mirror) -> {
                    sequence.runSteps(shards);
                    countOutcomes("without a fault: ", new SequenceChecker(sequence, shards, mirror));
                });
            } else {
                runStepsWithFault(
                        Fault.values()[(groupIndex * (ROUND_COUNT - 1) + round - 1) % Fault.values().length],
                        random.nextInt(servers.size()));
                runOnSequences(
                        true,
                        (sequence, shards, mirror) ->
                                countOutcomes("after a fault: ", new SequenceChecker(sequence, shards, mirror)));
            }
            runOnSequences(true, RandomMigrationTest::checkAfterLoads);
        }
        runOnSequences(false, (sequence, shards, _) -> sequence.finishMigrations(shards));
        runOnSequences(true, RandomMigrationTest::checkAfterLoads);
        try (Standby standby = new Standby(servers.getFirst(), "shard_0")) {
            runOnSequences(false, (sequence, shards, _) -> sequence.addBurstColumn(shards));
            runOnSequences(true, RandomMigrationTest::checkAfterLoads);
            standby.setSynchronous(true);
            runOnSequences(false, (sequence, shards, _) -> sequence.runBurst(shards));
            standby.setSynchronous(false);
            runOnSequences(true, RandomMigrationTest::checkAfterLoads);
            runOnSequences(false, (sequence, shards, _) -> sequence.finishMigrations(shards));
            runOnSequences(true, RandomMigrationTest::checkAfterLoads);
            sampler.stopSampling();
            sampler.checkAnswers(this::reportFailure, outcomeCounts);
            failOverAfterLostDdl(standby);
        }
        runOnSequences(true, RandomMigrationTest::checkAfterLoads);
        dropSchemas();
    }

    /** The source continues through the standby's copy of its slot. */
    private void failOverAfterLostDdl(Standby standby) throws Exception {
        standby.disconnectWithSlot();
        runOnSequences(false, (sequence, shards, _) -> sequence.runLostDdl(shards, 0));
        Thread.sleep(LOST_DDL_MILLIS);
        servers.set(0, standby.promote()).close();
        cluster.execute(
                "ALTER SOURCE shard_0 CONNECTION '%s'".formatted(getShard(0).formatUrl()));
    }

    private void reportFailure(ChangeSequence sequence, String failure) {
        if (failedSchemaNames.add(sequence.schemaName)) {
            System.out.printf(
                    "%s failed: %s%n  %s%n", sequence.schemaName, failure, String.join("\n  ", sequence.history));
        }
    }

    private void runStepsWithFault(Fault fault, int targetIndex) throws Exception {
        sequences.forEach(sequence -> sequence.history.add(fault + " at index " + targetIndex));
        if (fault == Fault.MIRROR_STOP) {
            cluster.getProcesses().stop();
        }
        ChangeSequence middle = sequences.get(GROUP_SIZE / 2);
        runOnSequences(false, (sequence, shards, _) -> {
            if (sequence.equals(middle) && fault == Fault.NODE_CRASH) {
                cluster.getProcesses().killNode(targetIndex + 1);
            } else if (sequence.equals(middle) && fault == Fault.MIRROR_CRASH) {
                cluster.getProcesses().kill();
            }
            sequence.runSteps(shards);
        });
        // The mirror is still applying those steps, and loading tables.
        TestPostgres server = servers.get(targetIndex);
        switch (fault) {
            case NODE_CRASH, MIRROR_STOP, MIRROR_CRASH -> cluster.startStoppedNodes();
            case SOURCE_CRASH -> {
                server.kill();
                server.start();
            }
            case SOURCE_STOP -> {
                server.stop();
                server.start();
            }
            case SOURCE_FAILOVER -> {
                servers.set(targetIndex, server.createStandby());
                server.close();
                servers.get(targetIndex).promote();
                Shard promoted = getShard(targetIndex);
                cluster.execute(
                        "ALTER SOURCE %s CONNECTION '%s' RELOAD".formatted(promoted.name(), promoted.formatUrl()));
            }
        }
    }

    private static void checkAfterLoads(ChangeSequence sequence, List<Connection> shards, Connection mirror)
            throws Exception {
        new SequenceChecker(sequence, shards, mirror).checkTablesAfterLoads();
    }

    private void countOutcomes(String prefix, SequenceChecker checker) throws SQLException {
        checker.checkTablesOnce().forEach(outcome -> outcomeCounts.merge(prefix + outcome, 1, Integer::sum));
    }

    private void dropSchemas() throws Exception {
        String statement = sequences.stream()
                .map(sequence -> sequence.schemaName)
                .collect(Collectors.joining(", ", "DROP SCHEMA IF EXISTS ", " CASCADE"));
        for (int index = 0; index < servers.size(); index++) {
            getShard(index).execute(statement, "VACUUM pg_class, pg_attribute, pg_depend, pg_type, pg_index");
        }
        waitUntil(() -> cluster.execute(getShard(0).formatBarrier() + "; SELECT snapshot_timestamp()"));
        cluster.execute(statement);
    }

    /** Runs {@code action} on each sequence that has not failed, in several threads with their own connections. */
    private void runOnSequences(boolean usesMirror, SequenceAction action) throws Exception {
        Queue<ChangeSequence> remaining = new ConcurrentLinkedQueue<>(sequences);
        remaining.removeIf(sequence -> failedSchemaNames.contains(sequence.schemaName));
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<Future<?>> workers = new ArrayList<>();
            for (int index = 0; index < THREAD_COUNT; index++) {
                int nodeId = 1 + index % 3;
                workers.add(executor.submit(() -> {
                    try (Connection mirror = usesMirror ? prepareConnection(cluster.connect(nodeId)) : null) {
                        runWorker(remaining, mirror, action);
                    }
                    return null;
                }));
            }
            for (Future<?> worker : workers) {
                worker.get();
            }
        }
    }

    private void runWorker(Queue<ChangeSequence> remaining, Connection mirror, SequenceAction action) throws Exception {
        List<Connection> shards = new ArrayList<>();
        try {
            for (int index = 0; index < servers.size(); index++) {
                shards.add(prepareConnection(getShard(index).connect()));
            }
            for (ChangeSequence sequence = remaining.poll(); sequence != null; sequence = remaining.poll()) {
                try {
                    action.runAction(sequence, shards, mirror);
                } catch (AssertionError | SQLException failure) {
                    reportFailure(sequence, failure.toString());
                    if (mirror != null) {
                        System.out.println(Sql.queryRows(
                                mirror, "SELECT name, state, load_progress, left(error, 100) FROM system.sources"));
                    }
                }
            }
        } finally {
            CloseHelper.closeAll(shards);
        }
    }

    /** A statement that the driver prepares would return binary values, whose text is Java's. */
    private static Connection prepareConnection(Connection connection) throws SQLException {
        connection.unwrap(PGConnection.class).setPrepareThreshold(0);
        Sql.execute(connection, "SET TimeZone = 'UTC'; SET statement_timeout = '1min'");
        return connection;
    }

    private Shard getShard(int index) {
        return new Shard(servers.get(index).getPort(), "shard_" + index);
    }
}
