package io.livemirror.log.wal;

import io.livemirror.core.io.Disk;
import io.livemirror.core.time.Clock;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * What a write-ahead log runs on.
 *
 * @param logExecutor the thread that owns the log's state; an exception from one of its tasks stops the node
 * @param writeExecutor runs blocking writes, one at a time
 * @param readExecutor runs blocking reads
 */
public record WalEnvironment(
        Disk disk,
        Path directory,
        Clock clock,
        RandomGenerator random,
        Executor logExecutor,
        Executor writeExecutor,
        Executor readExecutor) {}
