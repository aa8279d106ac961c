package io.livemirror.distribution;

import static io.livemirror.distribution.fixture.ChangeLog.formatHeartbeat;
import static io.livemirror.distribution.fixture.ChangeLog.formatTransaction;
import static io.livemirror.distribution.fixture.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.distribution.fixture.Commands;
import io.livemirror.distribution.fixture.TestCluster;
import io.livemirror.distribution.fixture.TestS3;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.S3ObjectStore;
import io.livemirror.objectstore.S3Settings;
import io.livemirror.server.security.Credentials;
import io.livemirror.workload.driver.ChangeDriver;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ClusterIngest;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.QueryMix;
import io.livemirror.workload.driver.QuerySession;
import io.livemirror.workload.driver.SourceFeed;
import io.livemirror.workload.history.CheckReport;
import io.livemirror.workload.history.History;
import io.livemirror.workload.history.HistoryChecker;
import io.livemirror.workload.history.Invariant;
import io.livemirror.workload.history.Observation;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Table;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import io.livemirror.workload.model.WorkloadKind;
import io.livemirror.workload.query.QueryTemplate;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up a cluster under load. {@code backup.rate}, {@code .rows}, {@code .sources} and {@code .memory} set its size. */
class BackupTest {
    private static final String MEMORY = System.getProperty("backup.memory", "1g");
    private static final Pattern SUMMARY_PATTERN =
            Pattern.compile("Backup (\\S+) has .* timestamp (\\S+)\\. Copied (\\d+) of its (\\d+) objects");

    @TempDir
    Path directory;

    @Test
    void restoredClusterHasTheRowsOfTheCutAndItsSendersContinue() throws Exception {
        Path backups = directory.resolve("backups");
        Workload workload = new Workload(
                1,
                Integer.getInteger("backup.sources", 8),
                Long.getLong("backup.rows", 100_000),
                Long.getLong("backup.rate", 5_000),
                ChangeMix.DEFAULT,
                Timestamps.getCurrentMicros());
        List<Integer> sourceIndexes =
                IntStream.range(0, workload.sourceCount()).boxed().toList();
        PrintStream progress = System.out;
        try (TestCluster original = new TestCluster(3, MEMORY);
                LoadRun run = new LoadRun(
                        getEndpoints(original),
                        workload,
                        sourceIndexes,
                        new QueryMix(1, 0, 0, 0, true),
                        Duration.ofMillis(4),
                        progress)) {
            run.loadRows();
            run.startLoad(0);
            waitUntil(() -> assertThat(
                            run.getChanges().isSavedUntil(run.getStartMicros() + 3 * Timestamps.MICROS_PER_SECOND))
                    .isTrue());
            long savedMicros = run.getChanges().getFeeds().stream()
                    .mapToLong(feed -> feed.readAcknowledgement(false).watermarkMicros())
                    .min()
                    .orElseThrow();
            long cutMicros =
                    Timestamps.toMicros(Instant.parse(measureBackup(run, prepareBackup(original, backups.toString()))
                            .group(2)));
            assertThat(cutMicros).isGreaterThanOrEqualTo(savedMicros);

            Path restoredDirectory = directory.resolve("restored");
            Commands.run(prepareRestore(backups.toString(), restoredDirectory), "")
                    .requireSuccess();
            try (TestCluster restored = new TestCluster(restoredDirectory, 3, MEMORY)) {
                run.scheduleEnd(Timestamps.getCurrentMicros());
                recordChecksums(run, restored, cutMicros);
                run.awaitChanges();
                History history = run.finishRun(List.of());
                continueSenders(restored, history);
                recordChecksums(run, restored, history.endMicros());
                assertThat(restored.queryRows("SELECT sum(anomaly_count) FROM system.sources"))
                        .containsExactly("0");
            }

            // This audits the original again, and the oracle checks the answers of both clusters.
            CheckReport report = HistoryChecker.checkHistory(run.finishRun(List.of()));
            assertThat(report.getMessages()).isEmpty();
            assertThat(report.getCheckCount(Invariant.ANSWER_MATCHES_ORACLE))
                    .isGreaterThanOrEqualTo(WorkloadKind.DEFAULT.getTables().size());
            assertThat(report.getCheckCount(Invariant.FINAL_STATE_MATCHES))
                    .isEqualTo(3L * WorkloadKind.DEFAULT.getTables().size());
            assertThat(new DirectoryObjectStore(original.getDirectory().resolve("objects")).list("holds/"))
                    .isEmpty();
        }
    }

    @Test
    void backupsInS3AreIncrementalAndVerified() throws Exception {
        try (TestS3 s3 = new TestS3();
                ObjectStore bucket = new S3ObjectStore(s3.getSettings(), directory.resolve("cache"));
                TestCluster original = new TestCluster(1, "1g")) {
            String backups = s3.getSettings().toString();
            original.execute("CREATE TABLE parcel (id bigint PRIMARY KEY); CREATE SOURCE idle; CREATE SOURCE busy");
            sendRow(original, "idle", 1, 10);
            original.execute("ALTER SOURCE idle FINISH");
            sendRow(original, "busy", 1, 20);
            String firstName = runBackup(addS3Settings(prepareBackup(original, backups), s3))
                    .group(1);
            sendRow(original, "busy", 2, 30);
            Matcher second = runBackup(addS3Settings(prepareBackup(original, backups, "--keep", "1"), s3));
            assertThat(Integer.parseInt(second.group(3))).isPositive().isLessThan(Integer.parseInt(second.group(4)));
            assertThat(bucket.list("objects/")).hasSize(Integer.parseInt(second.group(4)));

            Path restoredDirectory = directory.resolve("restored");
            ProcessBuilder restore = addS3Settings(prepareRestore(backups, restoredDirectory), s3);
            assertThat(Commands.run(
                                    addS3Settings(
                                            prepareRestore(backups, restoredDirectory, "--backup", firstName), s3),
                                    "")
                            .requireFailure())
                    .contains("does not exist", second.group(1));
            assertThat(Commands.run(addS3Settings(prepareRestore(backups, original.getDirectory()), s3), "")
                            .requireFailure())
                    .contains("is not empty");
            String key = bucket.list("objects/").getFirst();
            byte[] content = bucket.get(key);
            bucket.put(key, MemorySegment.ofArray(new byte[content.length]));
            assertThat(Commands.run(restore, "").requireFailure())
                    .contains(Path.of(key).getFileName().toString());
            bucket.put(key, MemorySegment.ofArray(content));

            assertThat(Commands.run(restore, "").requireSuccess()).contains("Source busy continues with sequence 3");
            try (TestCluster restored = new TestCluster(restoredDirectory, 2, "1g")) {
                waitUntil(() -> assertThat(restored.queryRows("SELECT id FROM parcel ORDER BY id"))
                        .containsExactly("10", "20", "30"));
            }
        }
    }

    /** Adds the checksum of each table of {@code cluster}, at exactly {@code snapshotMicros}, to the history. */
    private static void recordChecksums(LoadRun run, TestCluster cluster, long snapshotMicros) throws IOException {
        try (QuerySession session = new QuerySession(
                getEndpoints(cluster), 0, new QuerySession.Settings(LoadRun.DRAIN_TIMEOUT, Duration.ZERO, false))) {
            for (Table table : WorkloadKind.DEFAULT.getTables()) {
                waitUntil(() -> {
                    Observation observation = session.executeQuery(
                            QueryTemplate.CHECKSUM, table.ordinal(), Timestamps.getCurrentMicros(), true);
                    assertThat(observation.answer())
                            .as(observation.errorMessage())
                            .isNotNull();
                    assertThat(observation.answer().snapshotMicros()).isEqualTo(snapshotMicros);
                    run.recordObservation(observation);
                });
            }
        }
    }

    private static void continueSenders(TestCluster cluster, History history) throws IOException {
        try (ClusterIngest ingest = new ClusterIngest(getEndpoints(cluster), history.workload())) {
            List<SourceFeed> feeds = ingest.openFeeds(
                    IntStream.range(0, history.workload().sourceCount()).boxed().toList());
            try (ChangeDriver changes = new ChangeDriver(history.workload(), feeds, Duration.ofMillis(4))) {
                feeds.forEach(feed -> feed.getGenerator()
                        .deliverFrom(feed.readAcknowledgement(true).savedSequence() + 1));
                changes.sendPreload(_ -> {});
                changes.scheduleEnd(history.endMicros());
                changes.startChanges(history.startMicros());
                waitUntil(() ->
                        assertThat(changes.isSavedUntil(history.endMicros())).isTrue());
            }
        }
    }

    private static Matcher measureBackup(LoadRun run, ProcessBuilder backup) {
        long startMicros = Timestamps.getCurrentMicros();
        long startChangeCount = run.getChanges().getChangeCount();
        Matcher summary = runBackup(backup);
        double seconds = (Timestamps.getCurrentMicros() - startMicros) / 1e6;
        System.out.printf(
                "The backup took %.1f s at %,.0f changes/s%n",
                seconds, (run.getChanges().getChangeCount() - startChangeCount) / seconds);
        return summary;
    }

    private static Matcher runBackup(ProcessBuilder backup) {
        String output = Commands.run(backup, "").requireSuccess();
        System.out.print(output);
        Matcher summary = SUMMARY_PATTERN.matcher(output);
        assertThat(summary.find()).as(output).isTrue();
        return summary;
    }

    private static ProcessBuilder prepareBackup(TestCluster cluster, String backups, String... options)
            throws IOException {
        ProcessBuilder builder = Commands.prepareLivemirror(
                "backup", "--server", "127.0.0.1:" + cluster.getNode(1).httpPort(), "--to", backups);
        builder.command().addAll(List.of(options));
        return builder;
    }

    private static ProcessBuilder prepareRestore(String backups, Path clusterDirectory, String... options) {
        ProcessBuilder builder = Commands.prepareLivemirror(
                "restore",
                "--from",
                backups,
                "--to",
                clusterDirectory.resolve("objects").toString());
        builder.command().addAll(List.of(options));
        return builder;
    }

    private static ProcessBuilder addS3Settings(ProcessBuilder builder, TestS3 s3) {
        S3Settings settings = s3.getSettings();
        builder.environment()
                .putAll(Map.of(
                        "AWS_REGION", settings.region(),
                        "AWS_ACCESS_KEY_ID", settings.accessKeyId(),
                        "AWS_SECRET_ACCESS_KEY", settings.secretAccessKey(),
                        "AWS_EC2_METADATA_DISABLED", "true"));
        builder.command().addAll(List.of("--s3-endpoint", settings.endpoint().toString()));
        return builder;
    }

    private static void sendRow(TestCluster cluster, String sourceName, long sequence, long id) throws IOException {
        String insert = "{'op':'insert','table':'parcel','row':{'id':%d}}".formatted(id);
        cluster.ingest(sourceName, formatTransaction(sequence, id, insert) + formatHeartbeat(id))
                .requireSuccess();
    }

    private static ClusterEndpoints getEndpoints(TestCluster cluster) throws IOException {
        return ClusterEndpoints.fromIngestAddresses(cluster.getIngestAddresses(), Credentials.INSECURE);
    }
}
