package io.livemirror.server.cli;

import io.livemirror.server.export.Exporter;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code livemirror export}. */
@Command(name = "export", description = "Writes a table or a query, at one snapshot, to a Parquet or CSV file.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class ExportCommand implements Callable<Integer> {
    static final class Selection {
        @Option(names = "--table", paramLabel = "NAME", description = "The table to export.")
        @Nullable
        String tableName;

        @Option(names = "--query", paramLabel = "SQL", description = "The query to export.")
        @Nullable
        String query;
    }

    @ArgGroup(multiplicity = "1")
    private Selection selection;

    @Parameters(paramLabel = "FILE", description = "A name that ends with .parquet or .csv.")
    private Path file;

    @Option(
            names = "--exact-text",
            description = "In CSV, do not escape text that a spreadsheet would run as a formula.")
    private boolean keepsExactText;

    @Mixin
    private SqlServerOptions server;

    @Override
    public Integer call() throws SQLException, IOException {
        Properties properties = new Properties();
        properties.setProperty("ApplicationName", "livemirror export");
        try (Connection connection = server.connect(properties)) {
            SqlServerOptions.applyRoleTimeZone(connection);
            Exporter exporter = new Exporter(connection, file, !keepsExactText);
            if (selection.tableName != null) {
                exporter.exportTable(selection.tableName);
            } else {
                exporter.exportQuery(Objects.requireNonNull(selection.query));
            }
        }
        return 0;
    }
}
