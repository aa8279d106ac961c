package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.DefinitionValidity;
import io.livemirror.catalog.OmittedTables;
import io.livemirror.catalog.RetainedColumns;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.catalog.TableBinding;
import io.livemirror.catalog.TableDefinition;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.cluster.source.SourceWatermark;
import io.livemirror.connector.spi.ConnectorHost;
import io.livemirror.connector.spi.SourceConnector;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.TableSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compiles ALTER SOURCE ... FINISH. A finished source cannot be repaired, so it must have its database's commits and no
 * incomplete table. A connector raises {@link TableOrigin#validFromMicros} before it discards a table's rows, so the catalog
 * orders that with the statement's commit.
 */
public final class SourceFinisher {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long PROBLEM_CHECK_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final int PROGRESS_TIMEOUT_SECONDS = 60;
    private static final String FORCE_ADVICE =
            "; repair that and retry, or run ALTER SOURCE ... FINISH FORCE to keep only what is already mirrored";
    private static final String TABLE_ADVICE = "; retry once that is resolved, or drop the table or the source";

    /** Blocks for the nodes' reports, and returns a clause that describes a problem of the source, or null. */
    @FunctionalInterface
    public interface ProblemFinder {
        @Nullable
        String findProblem(Catalog catalog, SourceDefinition source);
    }

    /** The catalog under which the source was found complete, and the result of {@link SourceConnector#readUnpublishedNames}. */
    private record Check(Catalog catalog, @Nullable Set<String> unpublishedNames) {}

    private final CatalogService catalogs;
    private final ConnectorHost connectors;
    private final ClusterWatermarks watermarks;
    private final ProblemFinder queryProblems;
    private final ProblemFinder loadProblems;

    /** {@code queryProblems} finds any failure or load, and {@code loadProblems} only a table that is loading or missing data. */
    public SourceFinisher(
            CatalogService catalogs,
            ConnectorHost connectors,
            ClusterWatermarks watermarks,
            ProblemFinder queryProblems,
            ProblemFinder loadProblems) {
        this.catalogs = catalogs;
        this.connectors = connectors;
        this.watermarks = watermarks;
        this.queryProblems = queryProblems;
        this.loadProblems = loadProblems;
    }

    CatalogChange compileFinish(SourceDefinition source, boolean isForced) {
        AtomicReference<Check> checked = new AtomicReference<>(runCheck(source, isForced));
        return new CatalogChange(
                "ALTER SOURCE",
                (editor, notices) -> {
                    SourceDefinition current = CatalogObjects.getSource(editor.getCatalog(), source.name());
                    Check check = Objects.requireNonNull(checked.get());
                    if (!current.finished() && hasChanged(check.catalog, editor.getCatalog(), current)) {
                        // Under the checked version, the change is this transaction's own.
                        throw editor.getCatalog().definitionVersion() == check.catalog.definitionVersion()
                                ? createConflict(
                                        source,
                                        "this transaction has changed it or one of its tables; run FINISH in a transaction of its own")
                                : new OutdatedCheckException(createConflict(
                                        source, "it or one of its tables changed meanwhile; retry FINISH"));
                    }
                    dropRetainedColumns(editor, current, isForced);
                    if (isForced && !current.finished()) {
                        revertLaterDdl(editor, current, notices);
                        restoreRetainedColumns(editor, current, notices);
                    }
                    acceptLaterDefinitions(editor, current, notices);
                    editor.putSource(addUnpublishedNames(editor.getCatalog(), current, check.unpublishedNames, notices)
                            .withFinished(true));
                },
                (_, _, _) -> Set.of(),
                () -> checked.set(runCheck(source, isForced)));
    }

    private Check runCheck(SourceDefinition named, boolean isForced) {
        Catalog first = catalogs.refresh();
        boolean isStalled = isForced && isStalledBeforeDdl(first, named);
        // Each session of a connector that keeps reconnecting applies the unsaved DDL again.
        Catalog catalog = isStalled ? catalogs.refresh() : first;
        SourceDefinition source = catalog.sources().get(named.id());
        if (source == null || source.finished()) {
            return new Check(catalog, Set.of());
        }
        runSourceCheck(catalog, source, () -> checkSource(catalog, source, isForced, isStalled));
        return new Check(
                catalog,
                source.origin() == null
                        ? Set.of()
                        : connectors
                                .getConnector(source.origin().connectorName())
                                .readUnpublishedNames(source.id(), source.origin(), isForced));
    }

    /** Another source can publish one of {@code names} or an excluded table later, when no connector can look it up. */
    private static SourceDefinition addUnpublishedNames(
            Catalog catalog, SourceDefinition source, @Nullable Set<String> names, Consumer<String> notices) {
        SourceOrigin origin = source.origin();
        if (origin == null || source.finished()) {
            return source;
        }
        Map<String, Boolean> unpublishedByName =
                new HashMap<>(Objects.requireNonNullElse(origin.unpublishedByName(), Map.of()));
        if (names != null) {
            names.forEach(name -> unpublishedByName.put(name, true));
        } else {
            OmittedTables.markIncomplete(catalog, source, unpublishedByName);
            notices.accept(
                    "the tables that source \"%s\" does not publish cannot be listed, so each new table fails until its excluded_tables has it"
                            .formatted(source.name()));
        }
        origin.excludedTables().forEach(name -> unpublishedByName.put(name, true));
        return source.withOrigin(origin.withUnpublishedByName(unpublishedByName));
    }

    /** A source that ends before DDL which has kept its rows is a shard that never migrates, so it limits no snapshot. */
    private void acceptLaterDefinitions(CatalogEditor editor, SourceDefinition source, Consumer<String> notices) {
        Catalog catalog = editor.getCatalog();
        catalog.bindings().origins().forEach((tableId, origin) -> {
            if (origin.validities().containsKey(source.id())
                    && origin.getValidity(source.id()).latestMicros() > getWatermarkMicros(source)) {
                TableOrigin.Builder builder = new TableOrigin.Builder(origin, catalog);
                builder.validities.remove(source.id());
                editor.putOrigin(tableId, builder.build());
                TableDefinition table = catalog.tables().get(tableId);
                if (table != null && !origin.awaitedSourceIds().contains(source.id())) {
                    notices.accept("table %s can have its name or columns from DDL that source \"%s\" has not reached"
                            .formatted(table.schema().formatName(), source.name()));
                }
            }
        });
    }

    /** Handles the DDL that changes rows and that the log has not reached. A table that can have a part of it awaits the operator. */
    private void revertLaterDdl(CatalogEditor editor, SourceDefinition source, Consumer<String> notices) {
        Catalog catalog = editor.getCatalog();
        long watermarkMicros = getWatermarkMicros(source);
        for (TableSchema table : listTablesWithLaterDdl(catalog, source, watermarkMicros)) {
            requireNoProblem(
                    source,
                    watermarkMicros == SourceWatermark.NO_WATERMARK ? "no replica has its watermark" : null,
                    TABLE_ADVICE);
            TableOrigin.Builder origin =
                    new TableOrigin.Builder(catalog.bindings().getOrigin(table.id()), catalog);
            long micros = origin.revertMicros.getOrDefault(source.id(), Long.MAX_VALUE);
            if (micros <= watermarkMicros) {
                origin.validFromMicros.put(source.id(), micros);
                origin.masks.removeIf(mask -> mask.sourceId() == source.id() && mask.fromMicros() > micros);
                origin.bindings.computeIfPresent(source.id(), (_, binding) -> binding.withoutProblem());
            }
            if (micros > watermarkMicros || getNameReuseMicros(catalog, table.id(), source) > watermarkMicros) {
                origin.awaitedSourceIds.add(source.id());
                notices.accept(
                        "table %1$s can have a part of DDL that source \"%2$s\" has not reached, so it fails until ALTER SOURCE %2$s RELOAD TABLE %1$s accepts its rows as they are"
                                .formatted(table.formatName(), source.name()));
            }
            editor.putOrigin(table.id(), origin.build());
        }
    }

    /** The connector drops a retained column only with a batch after the one that has saved its drop. */
    private void dropRetainedColumns(CatalogEditor editor, SourceDefinition source, boolean isForced) {
        Catalog catalog = editor.getCatalog();
        for (int tableId : catalog.tables().keySet()) {
            TableOrigin origin = catalog.bindings().getOrigin(tableId);
            RetainedColumns retained = origin.retainedColumns().get(source.id());
            long micros = Math.max(
                    getValidFromMicros(catalog, tableId, source),
                    origin.getValidity(source.id()).latestMicros());
            if (retained != null
                    && retained.columnIds().isEmpty()
                    && (!isForced || micros <= getWatermarkMicros(source))) {
                new RetainedColumnEditor(editor, tableId, source.id()).dropColumns();
            }
        }
    }

    private static void restoreRetainedColumns(
            CatalogEditor editor, SourceDefinition source, Consumer<String> notices) {
        Catalog catalog = editor.getCatalog();
        catalog.tables().forEach((tableId, table) -> {
            if (catalog.bindings().getOrigin(tableId).retainedColumns().containsKey(source.id())) {
                for (String name : new RetainedColumnEditor(editor, tableId, source.id()).restoreColumns()) {
                    notices.accept(
                            "table %1$s has the values of a dropped column in \"%3$s\", which can lack the last changes of source \"%2$s\", so it fails until ALTER SOURCE %2$s RELOAD TABLE %1$s accepts its rows as they are"
                                    .formatted(table.schema().formatName(), source.name(), name));
                }
            }
        });
    }

    private static List<TableSchema> listTablesWithLaterDdl(Catalog catalog, SourceDefinition source, long micros) {
        return catalog.tables().values().stream()
                .map(TableDefinition::schema)
                .filter(table -> getValidFromMicros(catalog, table.id(), source) > micros
                        && getValidFromMicros(catalog, table.id(), source) != TableOrigin.UNSEEN)
                .toList();
    }

    /** Returns whether the watermark stands still before DDL, so that a later attempt would fail too. */
    private boolean isStalledBeforeDdl(Catalog catalog, SourceDefinition source) {
        long micros = getWatermarkMicros(source);
        long startNanos = System.nanoTime();
        long progressNanos = startNanos;
        while (!listTablesWithLaterDdl(catalog, source, micros).isEmpty()
                && progressNanos - startNanos < CATCH_UP_NANOS) {
            if (System.nanoTime() - progressNanos > STALL_NANOS) {
                return true;
            }
            LockSupport.parkNanos(POLL_NANOS);
            long previousMicros = micros;
            micros = getWatermarkMicros(source);
            progressNanos = micros == previousMicros ? progressNanos : System.nanoTime();
        }
        return false;
    }

    /** Fails unless {@code source} is complete under {@code catalog}. */
    private void checkSource(Catalog catalog, SourceDefinition source, boolean isForced, boolean isStalled) {
        SourceOrigin origin = source.origin();
        if (origin != null && !isForced) {
            waitForWatermark(catalog, source, readTargetMicros(catalog, source, origin));
            // A table stops being pending only after a catalog update, which hasChanged detects.
            String pendingName = connectors.getConnector(origin.connectorName()).findPendingTable(source.id());
            requireNoProblem(
                    source, pendingName == null ? null : "it has yet to load table " + pendingName, TABLE_ADVICE);
        }
        requireNoProblem(source, loadProblems.findProblem(catalog, source), TABLE_ADVICE);
        if (origin != null && !isForced) {
            requireNoProblem(source, queryProblems.findProblem(catalog, source), TABLE_ADVICE);
        }
        requireNoProblem(source, origin == null ? null : findBindingProblem(catalog, source, isStalled), TABLE_ADVICE);
    }

    /** Runs {@code check}, which waits under {@code catalog}. Its refusal is outdated if {@code source} has changed meanwhile. */
    void runSourceCheck(Catalog catalog, SourceDefinition source, Runnable check) {
        try {
            check.run();
        } catch (LivemirrorException refusal) {
            if (refusal.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                throw refusal;
            }
            Catalog current = catalogs.refresh();
            throw current.definitionVersion() != catalog.definitionVersion() && hasChanged(catalog, current, source)
                    ? new OutdatedCheckException(refusal)
                    : refusal;
        }
    }

    /** Returns a time after the database's commits so far, and after the DDL that the connector has read. */
    private long readTargetMicros(Catalog catalog, SourceDefinition source, SourceOrigin origin) {
        requireNoProblem(
                source,
                source.reopened() || origin.isPaused(catalog) ? "it is paused until RESUME" : null,
                FORCE_ADVICE);
        long clockMicros;
        try {
            clockMicros = connectors.getConnector(origin.connectorName()).readClockMicros(origin);
        } catch (LivemirrorException exception) {
            throw createRefusal(source, "its last commits cannot be read: " + exception.getMessage() + FORCE_ADVICE);
        }
        return catalog.tables().keySet().stream()
                .mapToLong(tableId -> getValidFromMicros(catalog, tableId, source))
                .filter(micros -> micros != TableOrigin.UNSEEN)
                .reduce(clockMicros, Math::max);
    }

    private void waitForWatermark(Catalog catalog, SourceDefinition source, long targetMicros) {
        long reachedMicros = SourceWatermark.NO_WATERMARK;
        long progressNanos = System.nanoTime();
        long checkNanos = progressNanos;
        for (long micros = getWatermarkMicros(source); micros < targetMicros; micros = getWatermarkMicros(source)) {
            long nowNanos = System.nanoTime();
            if (micros > reachedMicros) {
                reachedMicros = micros;
                progressNanos = nowNanos;
                checkNanos = nowNanos;
            } else if (nowNanos - progressNanos > TimeUnit.SECONDS.toNanos(PROGRESS_TIMEOUT_SECONDS)) {
                throw createRefusal(
                        source, "its watermark has not advanced for " + PROGRESS_TIMEOUT_SECONDS + " s" + FORCE_ADVICE);
            } else if (nowNanos - checkNanos > PROBLEM_CHECK_NANOS) {
                requireNoProblem(source, queryProblems.findProblem(catalog, source), FORCE_ADVICE);
                checkNanos = nowNanos;
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    /** Returns the lowest replica's, because any replica can be the one that reports the tables' states. */
    private long getWatermarkMicros(SourceDefinition source) {
        SourceWatermark watermark = watermarks.getCurrentView().findSource(source.id());
        return watermark == null || watermark.replicas().isEmpty()
                ? SourceWatermark.NO_WATERMARK
                : watermark.replicas().getLast().watermarkMicros();
    }

    private @Nullable String findBindingProblem(Catalog catalog, SourceDefinition source, boolean isStalled) {
        for (TableDefinition table : catalog.tables().values()) {
            int tableId = table.schema().id();
            TableOrigin origin = catalog.bindings().getOrigin(tableId);
            TableBinding binding = Objects.requireNonNullElse(origin.findBinding(source.id()), TableBinding.NONE);
            long micros = getValidFromMicros(catalog, tableId, source);
            boolean isRevertible = isStalled
                    && origin.revertMicros().getOrDefault(source.id(), Long.MAX_VALUE) <= getWatermarkMicros(source);
            if ((isStalled ? micros == TableOrigin.UNSEEN : micros > getWatermarkMicros(source))
                    || (binding.problem() != null && (binding.published() || !isRevertible))
                    || binding.columns().stream()
                            .anyMatch(column -> column.problem() != null
                                    && origin.sourceColumnNames().containsValue(column.name()))) {
                return "its rows of table " + table.schema().formatName() + " are incomplete";
            }
        }
        return null;
    }

    /** Returns whether the source's connector can have discarded rows between the two catalogs, or is about to. */
    private static boolean hasChanged(Catalog checked, Catalog current, SourceDefinition source) {
        return !Objects.equals(findOrigin(checked, source), findOrigin(current, source))
                || current.tables().keySet().stream()
                        .anyMatch(tableId -> getValidFromMicros(checked, tableId, source)
                                != getValidFromMicros(current, tableId, source));
    }

    private static @Nullable SourceOrigin findOrigin(Catalog catalog, SourceDefinition source) {
        SourceDefinition found = catalog.sources().get(source.id());
        return found == null ? null : found.origin();
    }

    private static long getValidFromMicros(Catalog catalog, int tableId, SourceDefinition source) {
        return Math.max(
                catalog.bindings().getOrigin(tableId).validFromMicros().getOrDefault(source.id(), Long.MIN_VALUE),
                getNameReuseMicros(catalog, tableId, source));
    }

    /** Returns the watermark below which the name of the table or of a column can still have stood for other values. */
    private static long getNameReuseMicros(Catalog catalog, int tableId, SourceDefinition source) {
        DefinitionValidity validity =
                catalog.bindings().getOrigin(tableId).validities().get(source.id());
        TableDefinition table = catalog.tables().get(tableId);
        if (validity == null || table == null) {
            return Long.MIN_VALUE;
        }
        long micros = validity.getBackfillMicros(table.schema());
        if (validity.nameMicros() > micros) {
            for (Map.Entry<Integer, TableOrigin> other :
                    catalog.bindings().origins().entrySet()) {
                if (other.getKey() != tableId) {
                    long releaseMicros = Math.max(
                            other.getValue().getValidity(source.id()).nameMicros(),
                            other.getValue().validFromMicros().getOrDefault(source.id(), 0L));
                    micros = Math.max(micros, Math.min(validity.nameMicros(), releaseMicros));
                }
            }
        }
        return micros == 0 ? Long.MIN_VALUE : micros;
    }

    private static void requireNoProblem(SourceDefinition source, @Nullable String problem, String advice) {
        if (problem != null) {
            throw createRefusal(source, problem + advice);
        }
    }

    private static LivemirrorException createRefusal(SourceDefinition source, String cause) {
        return new LivemirrorException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "source \"%s\" cannot be finished, because %s".formatted(source.name(), cause));
    }

    private static LivemirrorException createConflict(SourceDefinition source, String cause) {
        return new LivemirrorException(
                SqlState.SERIALIZATION_FAILURE,
                "source \"%s\" cannot be finished, because %s".formatted(source.name(), cause));
    }
}
