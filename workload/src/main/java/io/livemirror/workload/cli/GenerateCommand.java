package io.livemirror.workload.cli;

import io.livemirror.server.cli.CredentialOptions;
import io.livemirror.server.cli.Subcommand;
import io.livemirror.workload.driver.ChangeDriver;
import io.livemirror.workload.driver.ClusterEndpoints;
import io.livemirror.workload.driver.ClusterIngest;
import io.livemirror.workload.driver.LoadRun;
import io.livemirror.workload.driver.Waiting;
import io.livemirror.workload.generator.ChangeSink;
import io.livemirror.workload.generator.JsonLinesSink;
import io.livemirror.workload.generator.SourceGenerator;
import io.livemirror.workload.model.ChangeMix;
import io.livemirror.workload.model.Timestamps;
import io.livemirror.workload.model.Workload;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code livemirror generate}. */
@Command(
        name = "generate",
        description = "Generates the benchmark's change logs, as JSON Lines or straight into a cluster.")
public final class GenerateCommand implements Subcommand, Callable<Integer> {
    private static final Instant DEFAULT_FILE_START_TIME = Instant.parse("2026-01-01T00:00:00Z");

    @Option(names = "--schema", description = "Prints the SQL that creates the tables and sources, and exits.")
    boolean printsSchema;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            defaultValue = "10s",
            description = "The time that the changes span.")
    Duration duration = Duration.ZERO;

    @Option(
            names = "--source",
            paramLabel = "NAME",
            description = "The only source to generate. On stdout, the default is shard_01.")
    @Nullable
    String sourceName;

    @Option(
            names = "--from-sequence",
            paramLabel = "N",
            description = "Omits each source's transactions before this sequence.")
    long firstSequence = 1;

    @Option(
            names = "--output-dir",
            paramLabel = "DIR",
            description = "Writes DIR/SOURCE.jsonl for each source instead of stdout.")
    @Nullable
    Path outputDirectory;

    @Option(names = "--live", description = "Writes to stdout in real time, with heartbeats.")
    boolean isLive;

    @Option(
            names = "--servers",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Sends in real time to a cluster that has the schema.")
    @Nullable
    List<String> servers;

    @Mixin
    WorkloadOptions workloadOptions = new WorkloadOptions(10_000, 100_000);

    @Mixin
    CredentialOptions credentialOptions = new CredentialOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (workloadOptions.startTime == null && servers == null && !isLive) {
            workloadOptions.startTime = DEFAULT_FILE_START_TIME;
        }
        Workload workload = workloadOptions.createWorkload(ChangeMix.DEFAULT);
        List<Integer> sourceIndexes = workloadOptions.listSourceIndexes().stream()
                .filter(index -> sourceName == null || sourceName.equals(Workload.formatSourceName(index)))
                .toList();
        WorkloadOptions.checkOption(
                !sourceIndexes.isEmpty(),
                "--source is '%s', expected shard_01 to %s"
                        .formatted(sourceName, Workload.formatSourceName(workload.sourceCount() - 1)));
        if (printsSchema) {
            workload.formatSchemaStatements().forEach(statement -> System.out.println(statement + ";"));
        } else if (servers != null) {
            sendLogs(workload, sourceIndexes, servers);
        } else if (outputDirectory != null) {
            Files.createDirectories(outputDirectory);
            for (int sourceIndex : sourceIndexes) {
                writeLog(
                        workload,
                        sourceIndex,
                        Files.newOutputStream(
                                outputDirectory.resolve(Workload.formatSourceName(sourceIndex) + ".jsonl")));
            }
        } else {
            // Unlike System.out, this stream reports a closed pipe.
            writeLog(workload, sourceIndexes.getFirst(), new FileOutputStream(FileDescriptor.out));
        }
        return 0;
    }

    private void writeLog(Workload workload, int sourceIndex, OutputStream output) throws IOException {
        try (Writer writer = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8), 1 << 16)) {
            ChangeSink sink = new JsonLinesSink(writer);
            SourceGenerator generator = new SourceGenerator(workload, sourceIndex);
            generator.deliverFrom(firstSequence);
            generator.generateUntil(workload.epochMicros(), sink);
            long positionMicros = chooseStartMicros();
            long endMicros = positionMicros + Timestamps.toMicros(duration);
            generator.startChanges(positionMicros);
            do {
                positionMicros = isLive
                        ? Math.min(endMicros, positionMicros + Timestamps.toMicros(workloadOptions.tick))
                        : endMicros;
                Timestamps.sleepUntil(isLive ? positionMicros : 0);
                generator.generateUntil(positionMicros, sink);
                sink.sendHeartbeat(positionMicros);
            } while (positionMicros < endMicros);
        }
    }

    private void sendLogs(Workload workload, List<Integer> sourceIndexes, List<String> addresses)
            throws InterruptedException {
        try (ClusterIngest ingest = new ClusterIngest(
                        ClusterEndpoints.fromIngestAddresses(addresses, credentialOptions.createCredentials()),
                        workload);
                ChangeDriver changes =
                        new ChangeDriver(workload, ingest.openFeeds(sourceIndexes), workloadOptions.tick)) {
            changes.getFeeds().forEach(feed -> feed.getGenerator().deliverFrom(firstSequence));
            changes.sendPreload(_ -> {});
            long startMicros = chooseStartMicros();
            long endMicros = startMicros + Timestamps.toMicros(duration) + LoadRun.END_MARGIN_MICROS;
            changes.scheduleEnd(endMicros);
            changes.startChanges(startMicros);
            Duration timeout = Duration.of(Math.max(0, endMicros - Timestamps.getCurrentMicros()), ChronoUnit.MICROS)
                    .plus(LoadRun.DRAIN_TIMEOUT);
            Waiting.waitUntil("all changes are saved", timeout, () -> changes.isSavedUntil(endMicros));
            System.out.printf(
                    "Saved %,d changes of %d sources from --start-time %s; the generator's p99 delay was %.1f ms%n",
                    changes.getChangeCount(),
                    sourceIndexes.size(),
                    Timestamps.toInstant(startMicros),
                    changes.takeDelays().getValueAtPercentile(99) / 1000.0);
        }
    }

    private long chooseStartMicros() {
        return workloadOptions.startTime == null ? Timestamps.getCurrentMicros() : workloadOptions.getStartMicros();
    }
}
