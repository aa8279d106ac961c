package io.livemirror.workload.verify;

import java.util.Locale;

/** A fault that {@code livemirror verify} injects and then repairs. */
public enum Fault {
    /** Kills the source's leader while a bulk transaction is being sent. The transaction comes once, so this runs first. */
    KILL_DURING_LARGE_TRANSACTION,
    /** SIGKILL, and a restart. */
    KILL,
    /** SIGSTOP, then SIGCONT. */
    PAUSE,
    /** Cuts a node off from the other nodes, but not from clients. */
    PARTITION,
    /** Restarts a node without its data directory. */
    EMPTY_DISK,
    /** Restarts a node with an earlier copy of its data directory. */
    OLD_DISK,
    /** Kills all nodes and senders. After the restart, all that was saved must be present before any redelivery. */
    KILL_ALL,
    /** Replaces some senders with new ones that start from an earlier sequence. */
    REDELIVERY,
    /** Kills a source's leader when a rewritten data file appears in the object store. */
    KILL_DURING_REWRITE,
    /** Kills a source's leader when a checkpoint appears in the object store, before the log can name it. */
    KILL_DURING_CHECKPOINT,
    /** Stops and starts each node in turn, gracefully. */
    ROLLING_RESTART,
    /** Silences all senders, which then send their backlog as fast as the cluster accepts it. */
    BACKLOG;

    /** Returns whether the fault acts on a node, which is possible only in a local cluster. */
    public boolean concernsNode() {
        return this != REDELIVERY && this != BACKLOG;
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
