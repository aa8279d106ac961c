package io.livemirror.server.cli;

import io.livemirror.client.IngestClient;
import io.livemirror.client.ProgressListener;
import io.livemirror.client.SourceWriter;
import io.livemirror.client.jsonl.ChangeLogReader;
import io.livemirror.core.error.LivemirrorException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code livemirror ingest}. */
@Command(
        name = "ingest",
        description = "Sends a JSON Lines change log, prints what is saved, and exits 0 once all of it is.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class IngestCommand implements Callable<Integer> {
    @Option(
            names = "--servers",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The ingest ports of any nodes.")
    private List<String> servers;

    @Option(
            names = "--source",
            required = true,
            paramLabel = "NAME",
            description = "The source that the log belongs to.")
    private String sourceName;

    @Mixin
    private CredentialOptions credentials;

    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description = "The change log; standard input if it is omitted or -.")
    private @Nullable Path file;

    private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();

    @Override
    public Integer call() throws IOException {
        InputStream input =
                file == null || file.toString().equals("-") ? System.in : new FileInputStream(file.toFile());
        try (IngestClient client =
                        new IngestClient(credentials.createCredentials().createClientOptions(servers));
                SourceWriter writer = client.openSource(sourceName, new ProgressPrinter())) {
            // The input is read on another thread, so a rejection ends the command even while a pipe is silent.
            Thread.ofPlatform().name("change-log-reader").daemon().start(() -> sendInput(input, client, writer));
            return exitCode.join();
        }
    }

    private void sendInput(InputStream input, IngestClient client, SourceWriter writer) {
        try (input) {
            try {
                new ChangeLogReader(writer, client::describeCluster).copyRecords(input);
            } finally {
                writer.awaitSaved(Duration.ofNanos(Long.MAX_VALUE));
            }
            exitCode.complete(0);
        } catch (IOException | RuntimeException | Error e) {
            exitCode.completeExceptionally(e);
        }
    }

    private final class ProgressPrinter implements ProgressListener {
        @Override
        public void onProgress(long savedSequence, long watermarkMicros) {
            if (watermarkMicros != Long.MIN_VALUE) {
                System.out.println("{\"saved_sequence\":" + savedSequence + ",\"watermark\":" + watermarkMicros + "}");
            }
        }

        @Override
        public void onEnded(LivemirrorException cause) {
            exitCode.completeExceptionally(cause);
        }
    }
}
