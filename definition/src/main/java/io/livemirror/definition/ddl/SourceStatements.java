package io.livemirror.definition.ddl;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.HiddenColumns;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.cluster.source.CatalogBarrier;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.cluster.source.WatermarkView;
import io.livemirror.connector.spi.ConnectorHost;
import io.livemirror.connector.spi.SourceCleanup;
import io.livemirror.connector.spi.SourceConnector;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.definition.relation.SearchPath;
import io.livemirror.definition.security.UnconfirmedTables;
import io.livemirror.definition.setting.Settings;
import io.livemirror.sql.ast.DefinitionStatement.ActivateSource;
import io.livemirror.sql.ast.DefinitionStatement.ConfirmSourceTables;
import io.livemirror.sql.ast.DefinitionStatement.CreateSource;
import io.livemirror.sql.ast.DefinitionStatement.FinishSource;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSource;
import io.livemirror.sql.ast.DefinitionStatement.ReloadSourceTable;
import io.livemirror.sql.ast.DefinitionStatement.ResumeSource;
import io.livemirror.sql.ast.DefinitionStatement.SetSourceConnection;
import io.livemirror.sql.ast.DefinitionStatement.SourceDatabase;
import io.livemirror.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The life cycle of sources: CREATE SOURCE, ALTER SOURCE, and the work that follows FINISH and DROP. */
public final class SourceStatements {
    private static final long FINISH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long PROPAGATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private interface OriginEdit {
        SourceOrigin editOrigin(SourceOrigin origin, Catalog catalog, Consumer<String> notices);
    }

    private final ConnectorHost connectors;
    private final ClusterWatermarks watermarks;
    private final BiConsumer<Catalog, SourceDefinition> readinessCheck;
    private final SourceFinisher.ProblemFinder loadProblems;
    private final SourceFinisher finisher;

    /** {@code readinessCheck} fails for a staged source that would make queries fail. */
    public SourceStatements(
            ConnectorHost connectors,
            ClusterWatermarks watermarks,
            BiConsumer<Catalog, SourceDefinition> readinessCheck,
            SourceFinisher.ProblemFinder loadProblems,
            SourceFinisher finisher) {
        this.loadProblems = loadProblems;
        this.finisher = finisher;
        this.readinessCheck = readinessCheck;
        this.connectors = connectors;
        this.watermarks = watermarks;
    }

    /** Commits {@code edit}, and completes the sources that it finishes or drops. A later failure is only a warning. */
    public void commitChanges(CatalogService catalogs, Consumer<CatalogEditor> edit, Consumer<String> warnings) {
        AtomicReference<Catalog> base = new AtomicReference<>();
        try (SourceCleanup.Commit cleanup = connectors.getCleanup().beginCommit()) {
            Catalog after = catalogs.update(editor -> {
                Catalog current = editor.getCatalog();
                base.set(current);
                edit.accept(editor);
                cleanup.recordChanges(current, editor.getCatalog());
            });
            Catalog before = Objects.requireNonNull(base.get());
            List<SourceDefinition> unfinished = waitUntilFinished(before, after);
            cleanup.completeChanges(after, warnings);
            waitUntilSaved(before, after, warnings);
            unfinished.forEach(source -> reportPendingFinish(after, source, warnings));
        }
    }

    /** A load is an error, because the operator must not take the sender away before its end. */
    private void reportPendingFinish(Catalog catalog, SourceDefinition source, Consumer<String> warnings) {
        String problem = source.origin() == null ? loadProblems.findProblem(catalog, source) : null;
        if (problem != null) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the change is committed, but source \"%s\" is not finished yet, because %s; it is finished once its sender has completed its tables"
                            .formatted(source.name(), problem));
        }
        if (!isFinished(source.id())) {
            warnings.accept("source \"" + source.name() + "\" is finished once its log is available");
        }
    }

    /** Returns the sources that are not finished within the timeout. */
    private List<SourceDefinition> waitUntilFinished(Catalog before, Catalog after) {
        List<SourceDefinition> unfinished = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + FINISH_TIMEOUT_NANOS;
        for (SourceDefinition previous : before.sources().values()) {
            SourceDefinition current = after.sources().get(previous.id());
            boolean isFinishedNow = current != null && current.finished() && !previous.finished();
            if (isFinishedNow && !waitUntil(() -> isFinished(previous.id()), deadlineNanos)) {
                unfinished.add(previous);
            }
        }
        return unfinished;
    }

    private SourceConnector getConnector(SourceOrigin origin) {
        return connectors.getConnector(origin.connectorName());
    }

    CatalogChange compileCreate(CreateSource create, Catalog catalog) {
        String name = create.name();
        if (name.contains(",") || !name.strip().equals(name)) {
            throw new LivemirrorException(
                    SqlState.INVALID_NAME,
                    "source name \"" + name + "\" has a comma or outer spaces, so snapshot_sources could not list it");
        }
        SourceDatabase database = create.database();
        boolean staged = parseOptions(
                create.options(),
                database == null
                        ? List.of()
                        : connectors.getConnector(database.connectorName()).listOptionNames());
        Set<String> excludedNames = ExcludedTables.parseNames(create.options());
        if (!excludedNames.isEmpty()) {
            ExcludedTables.requireSupport(catalog, name, database != null);
        }
        Map<String, String> storedOptions = new HashMap<>(create.options());
        storedOptions.remove(ExcludedTables.OPTION);
        List<String> warnings = new ArrayList<>();
        List<TableSchema> publishedTables = database == null || catalog.findSource(name) != null
                ? List.of()
                : connectors
                        .getConnector(database.connectorName())
                        .checkSource(name, database.url(), create.options(), warnings::add)
                        .stream()
                        .filter(table -> !excludedNames.contains(BindingRegistry.formatName(table)))
                        .toList();
        SourceOrigin origin = database == null
                ? null
                : new SourceOrigin(
                        database.connectorName(),
                        connectors.getCipher().encryptUrl(database.url()),
                        storedOptions,
                        Map.of(),
                        catalog.identity().incarnationId(),
                        0,
                        excludedNames,
                        Map.of(),
                        Map.of());
        return new CatalogChange("CREATE SOURCE", (editor, notices) -> {
            if (editor.getCatalog().findSource(name) != null) {
                CatalogObjects.reportDuplicate(
                        SqlState.DUPLICATE_OBJECT, "source", name, create.ifNotExists(), notices);
                return;
            }
            Catalog before = editor.getCatalog();
            publishedTables.forEach(table -> addPublishedTable(editor, table, staged, notices));
            warnings.forEach(notices);
            editor.createSource(name, staged, origin);
            int sourceId = CatalogObjects.getSource(editor.getCatalog(), name).id();
            publishedTables.forEach(table -> InitialBindings.recordNames(before, editor, sourceId, table));
            OrphanedTables.checkCreatedTables(before, editor, sourceId, notices);
            if (origin != null && !staged && before.sources().values().stream().anyMatch(other -> !other.staged())) {
                notices.accept("queries on all sources fail until source \"" + name
                        + "\" is loaded; to keep serving them, create it WITH (staged = true) instead");
            }
        });
    }

    CatalogChange compileActivate(ActivateSource activate, Catalog catalog) {
        SourceDefinition source = CatalogObjects.getSource(catalog, activate.name());
        Runnable check = source.staged() ? () -> readinessCheck.accept(catalog, source) : () -> {};
        finisher.runSourceCheck(catalog, source, check);
        return new CatalogChange(
                "ALTER SOURCE",
                (editor, _) -> {
                    SourceDefinition current = CatalogObjects.getSource(editor.getCatalog(), activate.name());
                    if (current.staged()) {
                        UnconfirmedTables.requireConfirmedTables(editor.getCatalog(), current);
                    }
                    editor.putSource(current.withStaged(false));
                    StagedGrants.resolveGrants(editor);
                },
                (_, _, _) -> Set.of(),
                check);
    }

    CatalogChange compileFinish(FinishSource finish, Catalog catalog) {
        return finisher.compileFinish(CatalogObjects.getSource(catalog, finish.name()), finish.isForced());
    }

    CatalogChange compileConnectionChange(SetSourceConnection change, Catalog catalog) {
        SourceDefinition source = getFollowedSource(catalog, change.name());
        String storedUrl = connectors.getCipher().encryptUrl(change.url());
        OriginEdit edit = (origin, current, _) -> (change.reloads()
                        ? replaceSubscription(change.name(), origin, current)
                        : origin)
                .withConnectionUrl(storedUrl);
        SourceOrigin edited = edit.editOrigin(Objects.requireNonNull(source.origin()), catalog, _ -> {});
        getConnector(edited).checkConnectionChange(source.id(), edited);
        return compileOriginEdit(change.name(), edit);
    }

    static CatalogChange compileSourceReload(ReloadSource reload) {
        return compileOriginEdit(
                reload.name(), (origin, catalog, _) -> replaceSubscription(reload.name(), origin, catalog));
    }

    CatalogChange compileResume(ResumeSource resume) {
        return new CatalogChange("ALTER SOURCE", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            SourceDefinition source = getFollowedSource(catalog, resume.name());
            SourceOrigin origin = Objects.requireNonNull(source.origin());
            if (origin.isPaused(catalog)) {
                notices.accept("the source is loaded again; if the original cluster no longer exists, "
                        + getConnector(origin).formatReleaseAdvice(source.id(), origin));
                origin = origin.withNewSubscription(catalog);
            } else if (!source.reopened()) {
                notices.accept("source \"" + resume.name() + "\" is not paused");
            }
            editor.putSource(source.withFinished(false).withOrigin(origin));
        });
    }

    private static SourceOrigin replaceSubscription(String sourceName, SourceOrigin origin, Catalog catalog) {
        if (origin.isPaused(catalog)) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "source \"" + sourceName + "\" is paused; run ALTER SOURCE ... RESUME, which also reloads it");
        }
        return origin.withNewSubscription(catalog);
    }

    private static CatalogChange compileOriginEdit(String sourceName, OriginEdit edit) {
        return new CatalogChange("ALTER SOURCE", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            SourceDefinition source = getFollowedSource(catalog, sourceName);
            SourceOrigin origin = Objects.requireNonNull(source.origin());
            SourceOrigin edited = edit.editOrigin(origin, catalog, notices);
            // A reload is the decision to follow a reopened source's database again.
            boolean isReloaded = edited.generation() > origin.generation();
            editor.putSource((isReloaded ? source.withFinished(false) : source).withOrigin(edited));
        });
    }

    static CatalogChange compileConfirm(ConfirmSourceTables confirm, SearchPath searchPath) {
        return new CatalogChange("ALTER SOURCE", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            SourceDefinition source = CatalogObjects.getSource(catalog, confirm.name());
            QualifiedName tableName = confirm.tableName();
            int confirmedCount = 0;
            for (TableDefinition table : tableName == null
                    ? catalog.tables().values()
                    : List.of(CatalogObjects.getTable(catalog, searchPath, tableName))) {
                confirmedCount += confirmTable(editor, source, table, notices) ? 1 : 0;
            }
            if (confirmedCount == 0) {
                notices.accept("source \"" + source.name() + "\" has no such table that awaits a confirmation");
            }
        });
    }

    /** Removes the table's {@link TableOrigin.Refusal}, or returns false if it has none. */
    private static boolean confirmTable(
            CatalogEditor editor, SourceDefinition source, TableDefinition table, Consumer<String> notices) {
        int tableId = table.schema().id();
        if (!editor.getBindings().getOrigin(tableId).refusals().containsKey(source.id())) {
            return false;
        }
        TableOrigin.Builder origin =
                new TableOrigin.Builder(editor.getBindings().getOrigin(tableId), editor.getCatalog());
        origin.refusals.remove(source.id());
        editor.putOrigin(tableId, origin.build());
        notices.accept("the grants, policies and views of table %s now apply to the table of source \"%s\""
                .formatted(table.schema().formatName(), source.name()));
        return true;
    }

    CatalogChange compileReload(ReloadSourceTable reload, SearchPath searchPath) {
        return new CatalogChange("ALTER SOURCE", (editor, notices) -> {
            Catalog catalog = editor.getCatalog();
            TableDefinition table = CatalogObjects.getTable(catalog, searchPath, reload.tableName());
            int tableId = table.schema().id();
            SourceDefinition source = CatalogObjects.getSource(catalog, reload.name());
            if (reload.isConcurrent()) {
                requestConcurrentReload(editor, getFollowedSource(catalog, reload.name()), tableId);
                notices.accept("the reload runs in the background until system.sources.load_progress is NULL");
                return;
            }
            // The snapshot that such a reload needs would leave the table unconfirmed again.
            if (confirmTable(editor, source, table, notices)
                    && (source.finished()
                            || (source.origin() != null && !source.origin().loadsSingleTables()))) {
                return;
            }
            TableOrigin.Builder origin =
                    new TableOrigin.Builder(editor.getBindings().getOrigin(tableId), catalog);
            boolean wasAwaited = origin.awaitedSourceIds.remove(source.id());
            List<Integer> unknownIds = source.finished()
                    ? catalog.bindings().getOrigin(tableId).listUnknownColumnIds(source.id())
                    : List.of();
            for (int columnId : wasAwaited ? List.<Integer>of() : unknownIds) {
                origin.unknownDefaults.merge(
                        columnId,
                        Set.of(source.id()),
                        (accepted, added) -> Stream.concat(accepted.stream(), added.stream())
                                .collect(Collectors.toUnmodifiableSet()));
            }
            // A source that cannot reload can still declare that it will not have the table or a column.
            if ((!wasAwaited && unknownIds.isEmpty()) || (source.origin() != null && !source.finished())) {
                editor.putSource(source.withOrigin(Objects.requireNonNull(
                                getFollowedSource(catalog, reload.name()).origin())
                        .withReload(tableId)
                        .withConcurrentReload(tableId, null)));
                notices.accept(
                        "queries that read the table from this source fail with SQLSTATE 55000 until it is loaded");
                if (wasAwaited) {
                    // Its connector can still find a table of this name.
                    origin.validFromMicros.put(source.id(), TableOrigin.UNSEEN);
                }
            }
            editor.putOrigin(tableId, origin.build());
        });
    }

    private void requestConcurrentReload(CatalogEditor editor, SourceDefinition source, int tableId) {
        Catalog catalog = editor.getCatalog();
        SourceOrigin origin = Objects.requireNonNull(source.origin());
        getConnector(origin).checkConcurrentReload();
        TableBinding binding = catalog.bindings().getOrigin(tableId).findBinding(source.id());
        if (binding == null || binding.problem() != null) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "source \"%s\" does not follow this table now, so it has no copy to keep; omit CONCURRENTLY"
                            .formatted(source.name()));
        }
        editor.putSource(source.withOrigin(origin.withConcurrentReload(tableId, catalog.version())));
    }

    private static SourceDefinition getFollowedSource(Catalog catalog, String name) {
        SourceDefinition source = CatalogObjects.getSource(catalog, name);
        if (source.origin() == null) {
            throw new LivemirrorException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "source \"" + name + "\" has no connector: its client connects, and reloads with load_begin");
        }
        if (source.finished()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "source \"" + name + "\" is finished");
        }
        return source;
    }

    /** Creates a table that a source publishes, and its schema. The ids in {@code published} are ignored. */
    public static TableDefinition createPublishedTable(CatalogEditor editor, TableSchema published, boolean isStaged) {
        if (CatalogObjects.hasRelation(editor.getCatalog(), published.schemaName(), published.name())) {
            throw new LivemirrorException(
                    SqlState.DUPLICATE_TABLE,
                    "its name " + published.formatName()
                            + " is taken in the mirror; rename or drop that view or table");
        }
        TableDefinition table = definePublishedTable(editor.allocateId(), published);
        editor.addSchema(published.schemaName());
        editor.putTable(table);
        TableOrigin.Builder origin = new TableOrigin.Builder(TableOrigin.EMPTY, editor.getCatalog());
        origin.createdStaged = isStaged;
        editor.putOrigin(table.schema().id(), origin.build());
        return table;
    }

    /** Fails if the mirror cannot have the table, for example because of a reserved name. */
    public static TableDefinition definePublishedTable(int tableId, TableSchema published) {
        CatalogObjects.requireUserSchemaName(published.schemaName());
        return TableEditor.createTable(
                        tableId,
                        published.schemaName(),
                        published.name(),
                        published.columns(),
                        listKeyColumnNames(published))
                .build();
    }

    private static void addPublishedTable(
            CatalogEditor editor, TableSchema published, boolean isStaged, Consumer<String> notices) {
        String name = BindingRegistry.formatName(published);
        if (editor.getBindings().droppedTables().containsKey(name)) {
            notices.accept("table " + published.formatName()
                    + " was dropped and is not mirrored; run CREATE TABLE to mirror it again");
            return;
        }
        TableDefinition existing = editor.getCatalog().findTable(published.schemaName(), published.name());
        if (existing == null) {
            // Otherwise the mirrored table has another name.
            if (editor.getBindings()
                            .findTableIds(name, editor.getCatalog().sources().keySet())
                            .isEmpty()
                    && editor.getBindings().findDroppedSourceTableId(name) == 0) {
                notices.accept("created table "
                        + createPublishedTable(editor, published, isStaged)
                                .schema()
                                .formatName());
            }
        } else if (!listVisibleKeyNames(existing.schema()).equals(listVisibleKeyNames(published))) {
            throw new LivemirrorException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "table %s has the primary key %s, but the source's is %s"
                            .formatted(
                                    published.formatName(),
                                    listVisibleKeyNames(existing.schema()),
                                    listVisibleKeyNames(published)));
        }
    }

    private static Set<String> listVisibleKeyNames(TableSchema table) {
        Set<String> names = new LinkedHashSet<>(listKeyColumnNames(table));
        names.remove(HiddenColumns.MEMBER_COLUMN_NAME);
        return names;
    }

    private static List<String> listKeyColumnNames(TableSchema table) {
        return Arrays.stream(table.findKeyColumnIndexes())
                .mapToObj(index -> table.columns().get(index).name())
                .toList();
    }

    /** Validates the names of all options, and returns whether the source is staged. */
    private static boolean parseOptions(Map<String, String> options, List<String> connectorOptionNames) {
        List<String> names = Stream.concat(Stream.of("staged", ExcludedTables.OPTION), connectorOptionNames.stream())
                .toList();
        for (String name : options.keySet()) {
            if (!names.contains(name)) {
                throw new LivemirrorException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "unrecognized source option \"" + name + "\"; expected one of " + names);
            }
        }
        return Settings.parseBooleanOption("staged", options.getOrDefault("staged", "false"));
    }

    /**
     * Waits at the {@link CatalogBarrier}. If a log stays unavailable, an added source is an error, since queries could omit
     * its rows. Any other change is a warning, so that failed sources can be dropped one by one.
     */
    private void waitUntilSaved(Catalog before, Catalog after, Consumer<String> warnings) {
        CatalogBarrier change = new CatalogBarrier(before, after);
        waitUntil(
                () -> change.findPendingSource(watermarks) == null,
                System.nanoTime() + (change.addsSource() ? PROPAGATION_TIMEOUT_NANOS : FINISH_TIMEOUT_NANOS));
        SourceDefinition pending = change.findPendingSource(watermarks);
        if (pending == null) {
            return;
        }
        String message =
                "the change is committed, but a node may not see it until the log of source \"%s\" is available"
                        .formatted(pending.name());
        if (change.addsSource()) {
            throw new LivemirrorException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        }
        warnings.accept(message);
    }

    private boolean isFinished(int sourceId) {
        SourceWatermark source = watermarks.getCurrentView().findSource(sourceId);
        return source != null && source.finished();
    }

    private boolean waitUntil(BooleanSupplier condition, long deadlineNanos) {
        WatermarkView view = watermarks.getCurrentView();
        while (true) {
            if (condition.getAsBoolean()) {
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
}
