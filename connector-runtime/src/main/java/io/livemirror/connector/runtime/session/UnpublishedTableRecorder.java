package io.livemirror.connector.runtime.session;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.OmittedTables;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.connector.runtime.table.PublishedTable;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Records in the catalog, for {@link OmittedTables}, whether the database has the mirrored tables that its source does not fill. */
public final class UnpublishedTableRecorder {
    /** Queries the database. */
    public interface Lookup {
        /** Returns those of the qualified {@code names} that tables outside {@code publishedTables} have. */
        Set<String> readUnpublishedNames(List<PublishedTable> publishedTables, Set<String> names) throws SQLException;

        long readClockMicros() throws SQLException;
    }

    private final ConnectorContext context;
    private final Lookup lookup;
    private long definitionVersion = -1;
    private Set<String> checkedNames = Set.of();

    /** The source's snapshot before the last lookup, or null if the next call must repeat the lookup. */
    private @Nullable String checkedSnapshot;

    public UnpublishedTableRecorder(ConnectorContext context, Lookup lookup) {
        this.context = context;
        this.lookup = lookup;
    }

    /**
     * Must precede each advance of the watermark, with {@code publishedTables} from a reading after that watermark. The lookup is
     * skipped while the reading's {@code snapshot} stays the same, unless that is null.
     */
    public void recordTables(List<PublishedTable> publishedTables, @Nullable String snapshot) throws SQLException {
        Catalog catalog = context.catalogs().getCatalog();
        SourceDefinition source = catalog.sources().get(context.sourceId());
        if (source == null || source.origin() == null) {
            return;
        }
        if (catalog.definitionVersion() != definitionVersion) {
            definitionVersion = catalog.definitionVersion();
            checkedSnapshot = null;
            checkedNames = catalog.tables().values().stream()
                    .flatMap(table -> OmittedTables.listCheckedNames(catalog, table, source).stream())
                    .collect(Collectors.toSet());
        }
        if (snapshot != null && snapshot.equals(checkedSnapshot)) {
            return;
        }
        Set<String> unpublishedNames = lookup.readUnpublishedNames(publishedTables, checkedNames);
        Map<String, Boolean> unpublishedByName =
                checkedNames.stream().collect(Collectors.toMap(name -> name, unpublishedNames::contains));
        if (!unpublishedByName.equals(source.origin().unpublishedByName())) {
            long micros = lookup.readClockMicros();
            context.catalogs().update(editor -> storeLookup(editor, unpublishedByName, micros));
        }
        checkedSnapshot = snapshot;
    }

    /** A table that stops failing still lacks the source's rows at the snapshots up to {@code micros}. */
    private void storeLookup(CatalogEditor editor, Map<String, Boolean> unpublishedByName, long micros) {
        Catalog catalog = editor.getCatalog();
        SourceDefinition source = catalog.sources().get(context.sourceId());
        if (source == null || source.origin() == null || source.finished()) {
            throw new CancellationException("the source was dropped or finished");
        }
        SourceDefinition updated = source.withOrigin(source.origin().withUnpublishedByName(unpublishedByName));
        editor.putSource(updated);
        List<Integer> resolvedIds = catalog.tables().values().stream()
                .filter(table -> OmittedTables.findProblem(catalog, table, source) != null
                        && OmittedTables.findProblem(catalog, table, updated) == null)
                .map(table -> table.schema().id())
                .toList();
        new SnapshotGuard(context).raiseValidFrom(editor, resolvedIds, micros + 1);
    }
}
