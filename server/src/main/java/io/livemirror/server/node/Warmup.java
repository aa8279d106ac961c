package io.livemirror.server.node;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.RoleDefinition;
import io.livemirror.core.encoding.KernelWarmup;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.pgwire.session.SqlService;
import java.util.Map;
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

    private Warmup() {}

    static void start(Catalog catalog, SqlService sql) {
        Thread.ofPlatform().daemon().name("warmup").start(() -> {
            catalog.roles().values().stream()
                    .filter(RoleDefinition::canLogin)
                    .findFirst()
                    .ifPresent(role -> runQuery(sql, role));
            KernelWarmup.compileKernels();
        });
    }

    private static void runQuery(SqlService sql, RoleDefinition role) {
        try {
            sql.runScript(role.name(), Map.of("application_name", "warm-up"), QUERY, 1);
        } catch (LivemirrorException e) {
            LOGGER.warn("The warm-up query failed: {}", e.getMessage());
        }
    }
}
