package io.livemirror.pgwire.ddl;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.PostgresOrigin;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.pgwire.relation.SearchPath;
import io.livemirror.pgwire.setting.Settings;
import io.livemirror.sql.ast.DefinitionStatement.ActivateSource;
import io.livemirror.sql.ast.DefinitionStatement.CreateSource;
import io.livemirror.sql.ast.DefinitionStatement.FinishSource;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSourceTable;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceConnection;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The life cycle of sources: CREATE SOURCE, ALTER SOURCE, and the work that follows FINISH and DROP. */
public final class SourceStatements {
    private static final long FINISH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final @Nullable PostgresSourceConnector connector;
    private final ClusterWatermarks watermarks;

    public SourceStatements(@Nullable PostgresSourceConnector connector, ClusterWatermarks watermarks) {
        this.connector = connector;
        this.watermarks = watermarks;
    }

    /** Completes the sources that a committed transaction finished or dropped. A failure is only a warning. */
    public void completeSourceChanges(Catalog before, Catalog after, Consumer<String> warnings) {
        long deadlineNanos = System.nanoTime() + FINISH_TIMEOUT_NANOS;
        for (SourceDefinition previous : before.sources().values()) {
            SourceDefinition current = after.sources().get(previous.id());
            boolean isFinishedNow = current != null && current.finished() && !previous.finished();
            if (isFinishedNow && !waitForFinish(previous.id(), deadlineNanos)) {
                warnings.accept("source \"" + previous.name() + "\" is finished once its log is available");
            }
            PostgresOrigin origin = previous.postgres();
            if (origin != null && (current == null || isFinishedNow)) {
                try {
                    getConnector().releaseSource(previous.id(), previous.name(), origin.connectionUrl());
                } catch (LivemirrorException exception) {
                    warnings.accept(exception.getMessage());
                }
            }
        }
    }

    CatalogChange compileCreate(CreateSource create, Catalog catalog) {
        String name = create.name();
        if (name.contains(",") || !name.strip().equals(name)) {
            throw new LivemirrorException(
                    SqlState.INVALID_NAME,
                    "source name \"" + name + "\" has a comma or outer spaces, so snapshot_sources could not list it");
        }
        boolean staged = parseStagedOption(create.options());
        if (create.postgresUrl() != null && create.publication() == null) {
            throw new LivemirrorException(SqlState.SYNTAX_ERROR, "a source FROM POSTGRES needs PUBLICATION 'name'");
        }
        PostgresOrigin origin = create.postgresUrl() == null
                ? null
                : new PostgresOrigin(create.postgresUrl(), Objects.requireNonNull(create.publication()));
        List<TableSchema> publishedTables = origin == null || catalog.findSource(name) != null
                ? List.of()
                : getConnector().checkSource(name, origin.connectionUrl(), origin.publicationName());
        return new CatalogChange("CREATE SOURCE", (editor, notices) -> {
            if (editor.getCatalog().findSource(name) != null) {
                CatalogObjects.reportDuplicate(
                        SqlState.DUPLICATE_OBJECT, "source", name, create.ifNotExists(), notices);
                return;
            }
            publishedTables.forEach(table -> createPublishedTable(editor, table, notices));
            editor.createSource(name, staged, origin);
        });
    }

    static CatalogChange compileActivate(ActivateSource activate) {
        return new CatalogChange(
                "ALTER SOURCE",
                (editor, _) -> editor.putSource(CatalogObjects.getSource(editor.getCatalog(), activate.name())
                        .withStaged(false)));
    }

    static CatalogChange compileFinish(FinishSource finish) {
        return new CatalogChange(
                "ALTER SOURCE",
                (editor, _) -> editor.putSource(CatalogObjects.getSource(editor.getCatalog(), finish.name())
                        .withFinished()));
    }

    CatalogChange compileConnectionChange(SetSourceConnection change, Catalog catalog) {
        getConnector()
                .checkConnectionChange(getPostgresSource(catalog, change.name()).id(), change.postgresUrl());
        return new CatalogChange("ALTER SOURCE", (editor, _) -> {
            SourceDefinition source = getPostgresSource(editor.getCatalog(), change.name());
            String publicationName = Objects.requireNonNull(source.postgres()).publicationName();
            editor.putSource(source.withPostgres(new PostgresOrigin(change.postgresUrl(), publicationName)));
        });
    }

    CatalogChange compileReload(ReloadSourceTable reload, Catalog catalog, SearchPath searchPath) {
        int sourceId = getPostgresSource(catalog, reload.name()).id();
        TableSchema table =
                CatalogObjects.getTable(catalog, searchPath, reload.tableName()).schema();
        return new CatalogChange(
                "ALTER SOURCE", (_, _) -> {}, () -> getConnector().requestTableReload(sourceId, table));
    }

    private static SourceDefinition getPostgresSource(Catalog catalog, String name) {
        SourceDefinition source = CatalogObjects.getSource(catalog, name);
        if (source.postgres() == null) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "source \"" + name + "\" is not FROM POSTGRES: its client connects, and reloads with load_begin");
        }
        if (source.finished()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "source \"" + name + "\" is finished");
        }
        return source;
    }

    private static void createPublishedTable(CatalogEditor editor, TableSchema published, Consumer<String> notices) {
        Catalog catalog = editor.getCatalog();
        TableDefinition existing = catalog.findTable(published.schemaName(), published.name());
        if (existing != null) {
            if (!listKeyColumnNames(existing.schema()).equals(listKeyColumnNames(published))) {
                throw new LivemirrorException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "table %s has the primary key %s, but the source's is %s"
                                .formatted(
                                        published.formatName(),
                                        listKeyColumnNames(existing.schema()),
                                        listKeyColumnNames(published)));
            }
            return;
        }
        if (CatalogObjects.hasRelation(catalog, published.schemaName(), published.name())) {
            CatalogObjects.reportDuplicate(SqlState.DUPLICATE_TABLE, "view", published.formatName(), false, notices);
        }
        CatalogObjects.requireUserSchemaName(published.schemaName());
        editor.addSchema(published.schemaName());
        editor.putTable(TableEditor.createTable(
                        editor.allocateId(),
                        published.schemaName(),
                        published.name(),
                        published.columns(),
                        listKeyColumnNames(published))
                .build());
        notices.accept("created table " + published.formatName());
    }

    private static List<String> listKeyColumnNames(TableSchema table) {
        return Arrays.stream(table.findKeyColumnIndexes())
                .mapToObj(index -> table.columns().get(index).name())
                .toList();
    }

    private static boolean parseStagedOption(Map<String, String> options) {
        for (String name : options.keySet()) {
            if (!name.equals("staged")) {
                throw new LivemirrorException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "unrecognized source option \"" + name + "\"; expected staged");
            }
        }
        return Settings.parseBooleanOption("staged", options.getOrDefault("staged", "false"));
    }

    /** Waits so that the statement after FINISH is no longer held back by the source. */
    private boolean waitForFinish(int sourceId, long deadlineNanos) {
        WatermarkView view = watermarks.getView();
        while (true) {
            SourceWatermark source = view.findSource(sourceId);
            if (source != null && source.finished()) {
                return true;
            }
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                return false;
            }
            try {
                view = watermarks.waitForAdvance(view, remainingNanos);
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                return false;
            }
        }
    }

    private PostgresSourceConnector getConnector() {
        if (connector == null) {
            throw LivemirrorException.createUnsupported("a source FROM POSTGRES, on a node without the connector,");
        }
        return connector;
    }
}
