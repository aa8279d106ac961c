package io.livemirror.server.cli;

import io.livemirror.server.config.NodeConfig;
import io.livemirror.server.node.NodeLauncher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code livemirror node}. */
@Command(name = "node", description = "Runs one node in the foreground.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's TOML file.")
    private Path configFile;

    @Option(names = "--check", description = "Check the file and print its settings, without starting the node.")
    private boolean checksOnly;

    @Override
    public Integer call() throws IOException {
        NodeConfig config = NodeConfig.read(configFile);
        if (checksOnly) {
            System.out.print(config.formatSettings());
        } else {
            NodeLauncher.replaceProcess(NodeLauncher.buildCommand(configFile, config.memoryBytes(), false));
        }
        return 0;
    }
}
