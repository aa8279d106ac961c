package io.livemirror.server.cli;

import io.livemirror.client.IngestClient;
import io.livemirror.client.SourceWriter;
import io.livemirror.connector.postgres.SourceComparer;
import io.livemirror.connector.postgres.source.Publication;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.connector.postgres.source.SourceChecker;
import io.livemirror.connector.postgres.source.SourceConnection;
import io.livemirror.connector.postgres.source.SourceServer;
import io.livemirror.server.load.CsvOptions;
import io.livemirror.server.load.FileLoader;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code livemirror source}. */
@Command(name = "source", description = "Checks and compares PostgreSQL sources, and loads files into pushed sources.")
final class SourceCommand {
    private static final String URL_DESCRIPTION = "postgresql://user:password@host:port/database";

    @Command(
            name = "check",
            description = "Checks a PostgreSQL server's settings, privileges and keys without changing it.")
    int checkSource(
            @Parameters(paramLabel = "URL", description = URL_DESCRIPTION) String url,
            @Option(
                            names = "--publication",
                            paramLabel = "NAME",
                            description = "The publication to check; all if it is omitted.")
                    @Nullable
                    String publicationName) {
        SourceChecker.Report report = SourceChecker.checkServer(
                new SourceServer(url), publicationName == null ? List.of() : List.of(publicationName));
        Stream.concat(report.warnings().stream(), report.referenceTableWarnings().stream())
                .forEach(warning -> System.err.println("warning: " + warning));
        report.problems().forEach(problem -> System.err.println("livemirror: " + problem));
        if (report.problems().isEmpty()) {
            System.out.println("The source can be mirrored. Published tables: "
                    + report.tables().size());
        }
        return report.problems().isEmpty() ? 0 : 1;
    }

    @Command(
            name = "compare",
            description = "Compares row counts and checksums of each published table with the mirror's.")
    int compareSource(
            @Parameters(paramLabel = "URL", description = URL_DESCRIPTION) String url,
            @Option(
                            names = "--source",
                            required = true,
                            paramLabel = "NAME",
                            description = "The source's name in the mirror.")
                    String sourceName,
            @Option(
                            names = "--publication",
                            required = true,
                            paramLabel = "NAME",
                            description = "The source's publication.")
                    String publicationName,
            @Mixin SqlServerOptions mirrorServer)
            throws SQLException {
        boolean isEqual = true;
        try (SourceConnection source = new SourceServer(url).connect(SourceServer.Purpose.BULK);
                SourceConnection mirror = new SourceConnection(mirrorServer.connect(new Properties()))) {
            SourceComparer comparer = new SourceComparer(source, mirror, sourceName);
            for (PublishedTable table :
                    Publication.read(source, publicationName).tables()) {
                SourceComparer.Result result = comparer.compareTable(table);
                System.out.println(table.schemaName() + "." + table.name() + ": " + formatResult(result));
                isEqual &= result.differentBucketCount() == 0;
            }
        }
        if (!isEqual) {
            System.err.println(
                    "livemirror: some tables differ. Rows that change every few milliseconds also do, so repeat this while they are idle.");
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
                        new IngestClient(credentials.createCredentials().createClientOptions(servers));
                SourceWriter writer = client.openSource(sourceName)) {
            long rowCount = new FileLoader(writer, client.getTable(tableName), new CsvOptions(delimiter, nullText))
                    .loadFiles(files);
            System.out.println(
                    "{\"row_count\":%d,\"saved_sequence\":%d}".formatted(rowCount, writer.getSavedSequence()));
        }
        return 0;
    }

    private static String formatResult(SourceComparer.Result result) {
        String verdict = result.differentBucketCount() == 0
                ? "equal"
                : "%d of %d key buckets differ".formatted(result.differentBucketCount(), SourceComparer.BUCKET_COUNT);
        return "%s; %d rows in the source, %d in the mirror%s"
                .formatted(
                        verdict,
                        result.sourceRowCount(),
                        result.mirrorRowCount(),
                        result.skippedColumnNames().isEmpty()
                                ? ""
                                : "; the mirror lacks the columns " + result.skippedColumnNames());
    }
}
