package io.livemirror.server.cli;

import com.sun.management.OperatingSystemMXBean;
import io.livemirror.core.libc.ProcessImage;
import io.livemirror.server.config.MemoryLayout;
import io.livemirror.server.config.NodeConfig;
import io.livemirror.server.node.NodeLauncher;
import java.io.IOException;
import java.lang.management.ManagementFactory;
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
            // Only here, because a file can be checked on another machine than the one that it is for.
            MemoryLayout.checkAvailable(
                    config.memoryBytes(),
                    ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                            .getTotalMemorySize());
            ProcessImage.replaceProcess(NodeLauncher.buildCommand(configFile, config.memoryBytes(), false));
        }
        return 0;
    }
}
