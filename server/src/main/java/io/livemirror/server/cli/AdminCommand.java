package io.livemirror.server.cli;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code livemirror admin}. */
@Command(name = "admin", description = "Changes a running cluster, through a node's HTTP port.")
final class AdminCommand {

    @Command(
            name = "drain",
            description = "Moves all replicas off a node, and returns when it can be stopped for good.")
    void drainNode(
            @Mixin HttpServerOptions target,
            @Parameters(
                            paramLabel = "NODE_ID",
                            description = "The node's id in system.nodes.",
                            showDefaultValue = Visibility.NEVER)
                    int nodeId)
            throws IOException, InterruptedException {
        target.completeAction("drain", nodeId);
    }

    @Command(
            name = "prepare-restart",
            description =
                    "Lends a node's roles to other nodes until it has restarted, and returns when it can stop without a pause.")
    void prepareRestart(
            @Mixin HttpServerOptions target,
            @Parameters(
                            paramLabel = "NODE_ID",
                            description = "The node's id in system.nodes.",
                            showDefaultValue = Visibility.NEVER)
                    int nodeId)
            throws IOException, InterruptedException {
        target.completeAction("prepare-restart", nodeId);
    }

    @Command(name = "undrain", description = "Reverses drain or prepare-restart.")
    void undrainNode(
            @Mixin HttpServerOptions target,
            @Parameters(
                            paramLabel = "NODE_ID",
                            description = "The node's id in system.nodes.",
                            showDefaultValue = Visibility.NEVER)
                    int nodeId)
            throws IOException, InterruptedException {
        target.printAction("drain", Map.of("node_id", nodeId, "draining", false));
    }

    @Command(
            name = "replace-node",
            description =
                    "Gives up a silent node's disk, with any saved transactions that only it holds, so that a node with another disk can take its id.")
    void replaceNode(
            @Mixin HttpServerOptions target,
            @Parameters(
                            paramLabel = "NODE_ID",
                            description = "The id of the node whose disk is lost.",
                            showDefaultValue = Visibility.NEVER)
                    int nodeId)
            throws IOException, InterruptedException {
        target.printAction("replace-node", Map.of("node_id", nodeId));
    }

    @Command(name = "serving-replicas", description = "Sets how many nodes replay each source and answer its queries.")
    void setServingReplicaCount(
            @Mixin HttpServerOptions target,
            @Parameters(paramLabel = "COUNT", description = "From 1 to 5.", showDefaultValue = Visibility.NEVER)
                    int count)
            throws IOException, InterruptedException {
        target.printAction("serving-replicas", Map.of("count", count));
    }

    @Command(
            name = "log-replicas",
            description = "Sets how many nodes store each source's log. Five survive any two failures.")
    void setLogReplicaCount(
            @Mixin HttpServerOptions target,
            @Parameters(paramLabel = "COUNT", description = "3 or 5.", showDefaultValue = Visibility.NEVER) int count)
            throws IOException, InterruptedException {
        target.printAction("log-replicas", Map.of("count", count));
    }

    @Command(
            name = "adopt-store",
            description =
                    "Prints how the catalog of a node that waits to start differs from that of an object store that was put back. With --history, selects one of them. --server must be that node.")
    void adoptStore(
            @Mixin HttpServerOptions target,
            @Option(
                            names = "--history",
                            paramLabel = "store|node",
                            showDefaultValue = Visibility.NEVER,
                            description =
                                    "store deletes the node's catalog and logs. node applies the node's definitions, including its drops.")
                    @Nullable
                    String history)
            throws IOException, InterruptedException {
        target.printAction("adopt-store", Map.of("history", Objects.requireNonNullElse(history, "")));
    }

    @Command(
            name = "recover",
            aliases = "recover-source",
            description =
                    "Restarts the sources that have lost their quorum or their logs, from the longest surviving log or else from the newest checkpoint, and says what may be lost.")
    void recoverSources(
            @Mixin HttpServerOptions target,
            @Option(names = "--dry-run", description = "Only says what the command would do.") boolean isDryRun,
            @Option(
                            names = "--lost-nodes",
                            split = ",",
                            paramLabel = "NODE_ID",
                            showDefaultValue = Visibility.NEVER,
                            description =
                                    "Gives up the disks of these unreachable nodes, with any saved transactions that only they hold.")
                    @Nullable
                    List<Integer> lostNodeIds,
            @Option(
                            names = "--from-checkpoint",
                            description =
                                    "Also discards each log whose checkpoint the object store has lost, and continues from an older checkpoint.")
                    boolean isFromCheckpoint,
            @Parameters(
                            paramLabel = "SOURCE",
                            arity = "0..*",
                            showDefaultValue = Visibility.NEVER,
                            description = "The sources' names; by default all.")
                    @Nullable
                    List<String> sourceNames)
            throws IOException, InterruptedException {
        Map<String, Object> request = new HashMap<>(Map.of(
                "source_names",
                Objects.requireNonNullElse(sourceNames, List.of()),
                "lost_node_ids",
                Objects.requireNonNullElse(lostNodeIds, List.of()),
                "dry_run",
                isDryRun,
                "from_checkpoint",
                isFromCheckpoint));
        target.printAction("recover", request);
    }

    @Command(
            name = "discard-unreadable-rows",
            description =
                    "Deletes, for good, a source's rows of the tables that a corrupt or missing object makes unreadable, so that the source continues and can reload them. --server must be the source's leader.")
    void discardUnreadableRows(
            @Mixin HttpServerOptions target,
            @Parameters(paramLabel = "SOURCE", description = "The source's name.") String sourceName)
            throws IOException, InterruptedException {
        target.printAction("discard-unreadable-rows", Map.of("source", sourceName));
    }
}
