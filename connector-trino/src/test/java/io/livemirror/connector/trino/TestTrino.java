package io.livemirror.connector.trino;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.module.blackbird.BlackbirdModule;
import com.google.inject.Key;
import io.airlift.log.Level;
import io.airlift.log.Logging;
import io.livemirror.core.vector.Batch;
import io.trino.Session;
import io.trino.metadata.HandleResolver;
import io.trino.server.PluginClassLoader;
import io.trino.server.PluginManager;
import io.trino.server.testing.TestingTrinoServer;
import io.trino.spi.Plugin;
import io.trino.spi.type.TimeZoneKey;
import io.trino.testing.DistributedQueryRunner;
import io.trino.testing.QueryRunner;
import io.trino.testing.TestingSession;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.Driver;

/** One in-process Trino with a coordinator and two workers. It takes 10 s to start, so all test classes share it. */
final class TestTrino {
    static final QueryRunner RUNNER = startRunner();

    private TestTrino() {}

    /** Creates a catalog, and returns a session that uses it. */
    static Session createCatalog(String name, Map<String, String> properties) {
        RUNNER.createCatalog(name, "livemirror", properties);
        return Session.builder(RUNNER.getDefaultSession())
                .setCatalog(name)
                .setSchema("public")
                .build();
    }

    static Session setProperty(Session session, String name, String value) {
        return Session.builder(session)
                .setCatalogSessionProperty(session.getCatalog().orElseThrow(), name, value)
                .build();
    }

    /** Returns each row as its values joined by {@code |}. */
    static List<String> queryRows(Session session, String sql) {
        return RUNNER.execute(session, sql).getMaterializedRows().stream()
                .map(row -> row.getFields().stream().map(String::valueOf).collect(Collectors.joining("|")))
                .toList();
    }

    /** Isolates the plugin as a Trino server does, with only the libraries of the plugin directory. */
    private static PluginClassLoader createPluginLoader() {
        return PluginManager.createClassLoader(
                "livemirror",
                Stream.of(
                                LivemirrorPlugin.class,
                                Batch.class,
                                Driver.class,
                                JsonParser.class,
                                ObjectMapper.class,
                                BlackbirdModule.class)
                        .map(member ->
                                member.getProtectionDomain().getCodeSource().getLocation())
                        .toList());
    }

    private static QueryRunner startRunner() {
        try {
            Logging.initialize().setRootLevel(Level.WARN);
            DistributedQueryRunner runner = DistributedQueryRunner.builder(TestingSession.testSessionBuilder()
                            .setTimeZoneKey(TimeZoneKey.UTC_KEY)
                            .build())
                    .setWorkerCount(2)
                    .addCoordinatorProperty("node-scheduler.include-coordinator", "false")
                    .build();
            PluginClassLoader loader = createPluginLoader();
            for (TestingTrinoServer server : runner.getServers()) {
                server.getInstance(Key.get(HandleResolver.class)).registerClassLoader(loader);
            }
            runner.installPlugin(
                    ServiceLoader.load(Plugin.class, loader).findFirst().orElseThrow());
            return runner;
        } catch (Exception e) {
            throw new IllegalStateException("Trino did not start", e);
        }
    }
}
