package io.livemirror.connector.runtime;

import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.connector.runtime.schema.MappingState;
import io.livemirror.connector.runtime.schema.MappingStore;
import io.livemirror.connector.runtime.session.ConnectorContext;
import io.livemirror.connector.runtime.session.MirrorReader;
import io.livemirror.connector.runtime.session.SessionRunner;
import io.livemirror.connector.runtime.session.SourceDatabase;
import io.livemirror.connector.runtime.session.SourceOptions;
import io.livemirror.connector.spi.ConnectorServices;
import io.livemirror.connector.spi.SourceConnector;
import io.livemirror.connector.spi.SourceFollower;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A connector whose followers run on the runtime. Its defaults suit a database that retains nothing for a source. */
public abstract class RuntimeConnector implements SourceConnector {
    protected final ConnectorServices services;
    protected final MirrorReader mirror;

    protected RuntimeConnector(ConnectorServices services) {
        this.services = services;
        mirror = new MirrorReader(services.queries(), services.catalogs());
    }

    /** Returns the database of {@code origin}, without connecting. */
    protected abstract SourceDatabase createDatabase(int sourceId, SourceOrigin origin);

    protected abstract MappingStore createStore(int sourceId);

    @Override
    public List<String> listOptionNames() {
        return SourceOptions.NAMES;
    }

    @Override
    public final SourceFollower followSource(int sourceId, String sourceName, SourceOrigin origin) {
        return new SessionRunner(
                sourceId,
                sourceName,
                () -> new ConnectorContext(
                        sourceId,
                        sourceName,
                        origin.generation(),
                        SourceOptions.parse(origin.options()),
                        createDatabase(sourceId, origin),
                        services.catalogs(),
                        services.log(),
                        mirror,
                        createStore(sourceId),
                        services.spoolDirectory()));
    }

    @Override
    public @Nullable Set<String> readUnpublishedNames(int sourceId, SourceOrigin origin, boolean isForced) {
        MappingState state = findNewestState(sourceId);
        return state == null ? null : state.listUnmirroredNames();
    }

    @Override
    public void releaseSource(int sourceId, String sourceName, SourceOrigin origin) {
        SourceDefinition current = services.catalogs().getCatalog().sources().get(sourceId);
        try {
            if (current == null || current.finished()) {
                createStore(sourceId).deleteAllObjects();
            }
        } catch (IOException exception) {
            throw new LivemirrorException(
                    SqlState.IO_ERROR, "cannot delete the source's state: " + exception, exception);
        }
    }

    @Override
    public String formatReleaseAdvice(int sourceId, SourceOrigin origin) {
        return "do nothing, because the database retains nothing for it";
    }

    protected final @Nullable MappingState findNewestState(int sourceId) {
        try {
            return createStore(sourceId).findNewestState();
        } catch (IOException exception) {
            throw new LivemirrorException(SqlState.IO_ERROR, "cannot read the source's state: " + exception, exception);
        }
    }

    protected static void requireNoProblems(String sourceName, List<String> problems) {
        if (!problems.isEmpty()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "source \"" + sourceName + "\" cannot be mirrored:\n" + String.join("\n", problems));
        }
    }
}
