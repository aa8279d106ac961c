package io.livemirror.server.cli;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.server.backup.BackupStore;
import io.livemirror.server.backup.BackupWriter;
import io.livemirror.server.http.AdministrationClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code livemirror backup}. */
@Command(
        name = "backup",
        description =
                "Copies one consistent cut of a running cluster. It skips the objects that an earlier backup has put in the store.")
final class BackupCommand implements Callable<Integer> {
    @Option(
            names = "--to",
            required = true,
            paramLabel = "STORE",
            showDefaultValue = Visibility.NEVER,
            description = "A directory on this machine, or s3://BUCKET/PREFIX.")
    private String target = "";

    @Option(
            names = "--keep",
            paramLabel = "COUNT",
            description = "Afterwards, deletes all but this many of the cluster's backups. By default all are kept.")
    private @Nullable Integer keptCount;

    @Option(
            names = "--cut-timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for a checkpoint of every source.")
    private int cutTimeoutSeconds = 120;

    @Mixin
    private HttpServerOptions server = new HttpServerOptions();

    @Mixin
    private StoreOptions storeOptions = new StoreOptions();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (keptCount != null && keptCount < 1) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, "--keep is %d, expected at least 1".formatted(keptCount));
        }
        try (StoreOptions stores = storeOptions;
                AdministrationClient node = server.connect()) {
            BackupStore backups = new BackupStore(stores.openStore("--to", target, false));
            new BackupWriter(node, backups)
                    .writeBackup(Duration.ofSeconds(cutTimeoutSeconds), keptCount, System.out::println);
        }
        return 0;
    }
}
