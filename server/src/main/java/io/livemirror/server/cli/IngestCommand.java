package io.livemirror.server.cli;

import io.livemirror.client.IngestClient;
import io.livemirror.client.jsonl.ChangeLogSender;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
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

    @Override
    public Integer call() throws IOException {
        InputStream input =
                file == null || file.toString().equals("-") ? System.in : new FileInputStream(file.toFile());
        try (IngestClient client =
                new IngestClient(credentials.createCredentials().createClientOptions(servers))) {
            new ChangeLogSender(client, input).sendLog(sourceName, IngestCommand::printProgress);
        }
        return 0;
    }

    private static void printProgress(long savedSequence, long watermarkMicros) {
        if (watermarkMicros != Long.MIN_VALUE) {
            System.out.println("{\"saved_sequence\":" + savedSequence + ",\"watermark\":" + watermarkMicros + "}");
        }
    }
}
