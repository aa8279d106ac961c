package io.livemirror.server.node;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.cluster.source.host.WarmUpWork;
import io.livemirror.core.buffer.BufferPool;
import io.livemirror.core.encoding.KernelWarmup;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.execution.aggregate.SavedAggregates;
import io.livemirror.execution.function.PostgresNames;
import io.livemirror.session.SqlService;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads and compiles the query path in the background, so that a node's first queries do not pay for it. */
final class Warmup {
    private static final Logger LOGGER = LoggerFactory.getLogger(Warmup.class);
    private static final String QUERY = """
            SELECT a % 7, count(*), sum(a * 1.5), avg(b), max(a::text)
            FROM generate_series(1, 1000) a JOIN generate_series(1, 1000) b ON a = b
            WHERE now() - a * interval '1 minute' < now() AND b::text <> ''
            GROUP BY 1 ORDER BY 2 DESC LIMIT 3""";

    private static final Map<String, String> SETTINGS =
            Map.of("application_name", "warm-up", "statement_timeout", "5s");

    /** Bounds the delay of readiness on a machine whose compiler is busy. */
    private static final int KERNEL_TIMEOUT_SECONDS = 10;

    private static final Duration REPETITION_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration REPETITION_INTERVAL = Duration.ofMillis(50);

    private final Catalog catalog;
    private final SqlService sql;
    private final CompletableFuture<Boolean> firstQuery = new CompletableFuture<>();

    private final CompletableFuture<Boolean> kernels =
            new CompletableFuture<Boolean>().completeOnTimeout(false, KERNEL_TIMEOUT_SECONDS, TimeUnit.SECONDS);

    private Warmup(Catalog catalog, SqlService sql) {
        this.catalog = catalog;
        this.sql = sql;
    }

    static Warmup start(Catalog catalog, SqlService sql) {
        Warmup warmup = new Warmup(catalog, sql);
        Thread.ofPlatform().daemon().name("warmup").start(() -> warmup.firstQuery.complete(warmup.runQuery(QUERY)));
        Thread.ofPlatform().daemon().name("warmup-kernels").start(() -> {
            KernelWarmup.compileKernels();
            warmup.kernels.complete(true);
        });
        return warmup;
    }

    /**
     * Runs one distributed query, which also connects to the other nodes, and waits for the scan kernels. Returns at once
     * in a cluster without data, where no client is waiting for a fast answer.
     */
    void finish() {
        if (catalog.sources().isEmpty() || catalog.tables().isEmpty()) {
            return;
        }
        firstQuery.join();
        runDistributedQuery();
        kernels.join();
    }

    /** Compiles the gateway's code until {@code isWarm} holds. Ends early if the other nodes cannot answer queries meanwhile. */
    void repeatQueryUntil(BooleanSupplier isWarm) {
        long deadlineNanos = System.nanoTime() + REPETITION_TIMEOUT.toNanos();
        while (!isWarm.getAsBoolean()
                && System.nanoTime() - deadlineNanos < 0
                && !catalog.tables().isEmpty()
                && runDistributedQuery()) {
            LockSupport.parkNanos(REPETITION_INTERVAL.toNanos());
        }
    }

    private boolean runDistributedQuery() {
        TableSchema table = catalog.tables().values().iterator().next().schema();
        return runQuery("SELECT count(*), now() FROM (SELECT * FROM %s.%s LIMIT 1) first_row"
                .formatted(
                        PostgresNames.quoteIdentifier(table.schemaName()),
                        PostgresNames.quoteIdentifier(table.name())));
    }

    static WarmUpWork measureWork(BufferPool pool) {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        return new WarmUpWork(
                compiler == null ? 0 : compiler.getTotalCompilationTime(),
                pool.getLoadedBytes(),
                pool.getUsedBytes(),
                Arrays.stream(BufferPool.Region.values()).anyMatch(pool::isEvicting),
                SavedAggregates.SHARED.hasIncompleteAggregates());
    }

    private boolean runQuery(String query) {
        try {
            catalog.roles().values().stream()
                    .filter(RoleDefinition::canLogin)
                    .max(Comparator.comparing(RoleDefinition::administrator))
                    .ifPresent(role -> sql.runInternalQuery(role, SETTINGS, query));
            return true;
        } catch (LivemirrorException e) {
            LOGGER.info("A warm-up query ended early: {}", e.getMessage());
            return false;
        }
    }
}
