package io.livemirror.server.cli;

import io.livemirror.server.backup.BackupRestorer;
import io.livemirror.server.backup.BackupStore;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code livemirror restore}. */
@Command(
        name = "restore",
        description =
                "Makes the object store of an independent cluster from a backup. Start nodes with empty data directories on it.")
final class RestoreCommand implements Callable<Integer> {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "STORE",
            showDefaultValue = Visibility.NEVER,
            description = "The directory or s3://BUCKET/PREFIX that has the backups.")
    private String source = "";

    @Option(
            names = "--to",
            required = true,
            paramLabel = "STORE",
            showDefaultValue = Visibility.NEVER,
            description = "An empty directory or s3://BUCKET/PREFIX.")
    private String target = "";

    @Option(names = "--backup", paramLabel = "NAME", description = "The backup to restore; by default the newest.")
    private @Nullable String name;

    @Mixin
    private StoreOptions storeOptions = new StoreOptions();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        try (StoreOptions stores = storeOptions) {
            BackupStore backups = new BackupStore(stores.openStore("--from", source, true));
            System.out.println(
                    new BackupRestorer(backups, stores.openStore("--to", target, false)).restoreBackup(name));
        }
        return 0;
    }
}
