package io.livemirror.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.server.error.ErrorMessages;
import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.postgresql.core.Parser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code livemirror sql}. */
@Command(name = "sql", description = "Runs SQL from -c or standard input, for machines without psql.")
final class SqlCommand implements Callable<Integer> {
    @Option(
            names = {"-c", "--command"},
            paramLabel = "SQL",
            showDefaultValue = Visibility.NEVER,
            description = "Statements to run; may be repeated.")
    private List<String> commands = new ArrayList<>();

    @Mixin
    private SqlServerOptions server = new SqlServerOptions();

    @Override
    public Integer call() throws SQLException, IOException {
        Properties properties = new Properties();
        properties.setProperty("preferQueryMode", "simple");
        properties.setProperty("ApplicationName", "livemirror sql");
        try (Connection connection = server.connect(properties)) {
            SqlServerOptions.applyRoleTimeZone(connection);
            for (String command : commands) {
                executeStatements(connection, command);
            }
            if (commands.isEmpty()) {
                executeInput(connection);
            }
        } catch (CharacterCodingException e) {
            throw new LivemirrorException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "standard input is not UTF-8 text", e);
        }
        if (System.out.checkError()) {
            throw new LivemirrorException(SqlState.IO_ERROR, "cannot write to standard output");
        }
        return 0;
    }

    /** Runs each statement as its semicolon arrives. Only an interactive user continues after an error. */
    @SuppressWarnings("SystemConsoleNull") // Java 25 again returns null when the input is not a terminal.
    private static void executeInput(Connection connection) throws IOException, SQLException {
        Console console = System.console();
        boolean isInteractive = console != null && console.isTerminal();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8.newDecoder()));
        StringBuilder pending = new StringBuilder();
        while (true) {
            if (isInteractive) {
                System.out.print(pending.isEmpty() ? "livemirror=> " : "livemirror-> ");
                System.out.flush();
            }
            String line = input.readLine();
            if (line == null || line.strip().equals("\\q")) {
                break;
            }
            pending.append(pending.isEmpty() ? line.replace("\uFEFF", "") : "\n" + line);
            if (isTerminated(pending.toString())) {
                try {
                    executeStatements(connection, pending.toString());
                } catch (SQLException e) {
                    if (!isInteractive || connection.isClosed()) {
                        throw e;
                    }
                    System.err.println(ErrorMessages.describe(e));
                }
                pending.setLength(0);
            }
        }
        if (!pending.toString().isBlank()) {
            executeStatements(connection, pending.toString());
        }
    }

    /** Returns whether the text ends with a semicolon that is outside quotes and comments. */
    private static boolean isTerminated(String text) throws SQLException {
        String marker = "SELECT";
        return text.stripTrailing().endsWith(";")
                && Parser.parseJdbcSql(text + "\n" + marker, true, false, true, false, false)
                        .getLast()
                        .nativeSql
                        .strip()
                        .equals(marker);
    }

    private static void executeStatements(Connection connection, String text) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            boolean hasRows = statement.execute(text);
            for (SQLWarning warning = statement.getWarnings(); warning != null; warning = warning.getNextWarning()) {
                System.err.println("NOTICE: " + warning.getMessage());
            }
            for (; hasRows || statement.getUpdateCount() >= 0; hasRows = statement.getMoreResults()) {
                if (hasRows) {
                    printRows(statement.getResultSet());
                }
            }
        }
    }

    private static void printRows(ResultSet rows) throws SQLException {
        List<String> columnNames = new ArrayList<>();
        for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
            columnNames.add(rows.getMetaData().getColumnLabel(column));
        }
        TextTable table = new TextTable(columnNames);
        while (rows.next()) {
            List<String> values = new ArrayList<>();
            for (int column = 1; column <= columnNames.size(); column++) {
                values.add(Objects.requireNonNullElse(rows.getString(column), ""));
            }
            table.addRow(values);
        }
        System.out.print(table.format());
        System.out.printf("(%d %s)%n", table.getRowCount(), table.getRowCount() == 1 ? "row" : "rows");
    }
}
