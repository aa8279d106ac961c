package io.livemirror.pgwire;

import io.livemirror.catalog.SourceOrigin;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.MirrorReader;
import io.livemirror.connector.runtime.session.SessionRunner;
import io.livemirror.connector.runtime.session.SourceOptions;
import io.livemirror.connector.spi.ConnectorServices;
import io.livemirror.connector.spi.SourceConnector;
import io.livemirror.connector.spi.SourceFollower;
import io.livemirror.core.schema.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A connector on the connector runtime. A source's URL is a key of {@link #DATABASES}. */
public final class MemoryConnector implements SourceConnector {
    static final Map<String, MemoryDatabase> DATABASES = new ConcurrentHashMap<>();
    private static final String NAME = "memory";

    private final ConnectorServices services;

    /** The only reference to this class is its entry in {@code META-INF/services}. */
    public static final class Factory extends TextFileConnector.Factory {
        @Override
        public String getName() {
            return NAME;
        }

        @Override
        public SourceConnector createConnector(ConnectorServices services) {
            return new MemoryConnector(services);
        }
    }

    private MemoryConnector(ConnectorServices services) {
        this.services = services;
    }

    @Override
    public List<String> listOptionNames() {
        return SourceOptions.NAMES;
    }

    @Override
    public List<TableSchema> checkSource(
            String sourceName, String url, Map<String, String> options, Consumer<String> warnings) {
        return List.of(MemoryStream.TABLE.createSchema());
    }

    @Override
    public SourceFollower followSource(int sourceId, String sourceName, SourceOrigin origin) {
        return new SessionRunner(
                sourceId,
                sourceName,
                () -> new ConnectorContext(
                        sourceId,
                        sourceName,
                        origin.generation(),
                        SourceOptions.parse(origin.options()),
                        DATABASES.get(services.cipher().decryptUrl(origin.connectionUrl())),
                        services.catalogs(),
                        services.log(),
                        new MirrorReader(services.queries(), services.catalogs()),
                        new MappingStore(services.objectStore(), NAME, sourceId, MemoryDatabase.Checkpoint.class),
                        services.spoolDirectory()));
    }

    @Override
    public void checkConnectionChange(int sourceId, SourceOrigin origin) {}

    @Override
    public void releaseSource(int sourceId, String sourceName, SourceOrigin origin) {}

    @Override
    public String formatReleaseAdvice(int sourceId, SourceOrigin origin) {
        return "do nothing";
    }
}
