package io.livemirror.server.cli;

import io.livemirror.protocol.transport.HostResolver;
import io.livemirror.server.error.ErrorMessages;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.ServiceLoader;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code livemirror}. */
@Command(
        name = "livemirror",
        description = "Keeps columnar copies of sharded databases within milliseconds of every commit.",
        version = "livemirror 0.7.0",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final int USAGE_EXIT_CODE = 2;
    private static final List<Class<?>> BUILT_IN_COMMANDS = List.of(
            ClusterCommand.class,
            NodeCommand.class,
            IngestCommand.class,
            SqlCommand.class,
            SourceCommand.class,
            SecurityCommand.class,
            AdminCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ExportCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        HostResolver.limitJdkCache();
        if (hasUndecodableArgument(arguments)) {
            System.err.printf(
                    "livemirror: an argument is not valid %s text; pass UTF-8, and set LC_ALL to a UTF-8 locale%n",
                    System.getProperty("native.encoding"));
            System.exit(USAGE_EXIT_CODE);
        }
        CommandLine commandLine = new CommandLine(new Main());
        // Building the model of a command takes time, so only the named one is built if it is one of these.
        List<Class<?>> namedCommands = BUILT_IN_COMMANDS.stream()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        if (namedCommands.isEmpty()) {
            BUILT_IN_COMMANDS.forEach(commandLine::addSubcommand);
            commandLine
                    .addSubcommand(AutoComplete.GenerateCompletion.class)
                    .addSubcommand(CommandLine.HelpCommand.class);
            ServiceLoader.load(Subcommand.class).forEach(commandLine::addSubcommand);
        } else {
            namedCommands.forEach(commandLine::addSubcommand);
        }
        commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setUsageHelpAutoWidth(true);
        commandLine.setParameterExceptionHandler((error, _) -> {
            CommandLine command = error.getCommandLine();
            command.getErr().println("livemirror: " + error.getMessage());
            if (command.getSubcommands().isEmpty()) {
                command.getErr()
                        .printf(
                                "Run `%s --help` for its options.%n",
                                command.getCommandSpec().qualifiedName());
            } else if (!CommandLine.UnmatchedArgumentException.printSuggestions(error, command.getErr())) {
                command.usage(command.getErr());
            }
            return USAGE_EXIT_CODE;
        });
        commandLine.setExecutionExceptionHandler((error, command, _) -> {
            command.getErr().println("livemirror: " + ErrorMessages.describe(error));
            if (System.getenv("LIVEMIRROR_DEBUG") != null) {
                error.printStackTrace(command.getErr());
            }
            return 1;
        });
        System.exit(commandLine.execute(arguments));
    }

    /** The JVM replaces undecodable bytes with U+FFFD, so only the original bytes show whether that character was meant. */
    private static boolean hasUndecodableArgument(String[] arguments) {
        if (Arrays.stream(arguments).noneMatch(argument -> argument.contains("\uFFFD"))) {
            return false;
        }
        try {
            var _ = Files.readString(
                    Path.of("/proc/self/cmdline"), Charset.forName(System.getProperty("native.encoding")));
            return false;
        } catch (IOException _) {
            return true;
        }
    }
}
