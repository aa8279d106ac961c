package io.livemirror.server.cli;

import io.livemirror.client.IngestClient;
import io.livemirror.connector.spi.ConnectorFactory.CheckReport;
import io.livemirror.server.load.CsvOptions;
import io.livemirror.server.load.FileLoader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code livemirror source}. */
@Command(name = "source", description = "Checks and compares source databases, and loads files into pushed sources.")
final class SourceCommand {
    @Command(name = "check", description = "Checks a database's settings, privileges and keys without changing it.")
    int checkSource(@Mixin DatabaseOptions database) {
        CheckReport report = database.getConnectorFactory().checkDatabase(database.getUrl(), database.getOptions());
        report.warnings().forEach(warning -> System.err.println("warning: " + warning));
        report.problems().forEach(problem -> System.err.println("livemirror: " + problem));
        if (report.problems().isEmpty()) {
            System.out.println("The source can be mirrored. Published tables: " + report.tableCount());
        }
        return report.problems().isEmpty() ? 0 : 1;
    }

    @Command(
            name = "compare",
            description = "Compares row counts and checksums of each published table with the mirror's.")
    int compareSource(
            @Mixin DatabaseOptions database,
            @Option(
                            names = "--source",
                            required = true,
                            paramLabel = "NAME",
                            description = "The source's name in the mirror.")
                    String sourceName,
            @Mixin SqlServerOptions mirrorServer)
            throws SQLException {
        boolean isEqual;
        try (Connection mirror = mirrorServer.connect(new Properties())) {
            isEqual = database.getConnectorFactory()
                    .compareTables(database.getUrl(), database.getOptions(), mirror, sourceName, System.out::println);
        }
        if (!isEqual) {
            System.err.println(
                    "livemirror: some tables differ or were not compared. Rows that change every few milliseconds also differ, so repeat this while they are idle.");
        }
        return isEqual ? 0 : 1;
    }

    @Command(
            name = "load",
            description = "Replaces a pushed source's rows of a table with those of CSV or Parquet files.")
    int loadFiles(
            @Option(
                            names = "--servers",
                            required = true,
                            split = ",",
                            paramLabel = "HOST:PORT",
                            description = "The ingest ports of any nodes.")
                    List<String> servers,
            @Option(
                            names = "--source",
                            required = true,
                            paramLabel = "NAME",
                            description = "The source that the rows belong to.")
                    String sourceName,
            @Option(names = "--table", required = true, paramLabel = "NAME", description = "The table to load.")
                    String tableName,
            @Option(
                            names = "--delimiter",
                            paramLabel = "CHARACTER",
                            description =
                                    "The field separator of CSV files. The default is the comma, semicolon, tab or | of the header.")
                    @Nullable
                    Character delimiter,
            @Option(
                            names = "--null",
                            paramLabel = "TEXT",
                            description =
                                    "The unquoted text that means NULL in CSV files. The default is an empty field.")
                    @Nullable
                    String nullText,
            @Mixin CredentialOptions credentials,
            @Parameters(arity = "1..*", paramLabel = "FILE", description = "A .parquet file, or CSV with a header.")
                    List<Path> files) {
        try (IngestClient client =
                new IngestClient(credentials.createCredentials().createClientOptions(servers))) {
            FileLoader.Result result =
                    new FileLoader(client, tableName, new CsvOptions(delimiter, nullText)).loadFiles(sourceName, files);
            System.out.println(
                    "{\"row_count\":%d,\"saved_sequence\":%d}".formatted(result.rowCount(), result.savedSequence()));
        }
        return 0;
    }
}
