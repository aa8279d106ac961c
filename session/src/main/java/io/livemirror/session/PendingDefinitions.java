package io.livemirror.session;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.definition.ddl.CatalogChange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The uncommitted DDL of a transaction.
 *
 * @param catalog {@code base} with the changes, which only this transaction sees
 */
record PendingDefinitions(Catalog base, Catalog catalog, List<CatalogChange> changes) {
    static PendingDefinitions createEmpty(Catalog base) {
        return new PendingDefinitions(base, base, List.of());
    }

    PendingDefinitions addChange(CatalogChange change, Consumer<String> notices) {
        CatalogEditor editor = new CatalogEditor(catalog);
        change.edit().apply(editor, notices);
        List<CatalogChange> allChanges = new ArrayList<>(changes);
        allChanges.add(change);
        return new PendingDefinitions(base, editor.getCatalog(), allChanges);
    }

    boolean changesSources() {
        return !catalog.sources().equals(base.sources());
    }

    /** Validates the changes again on the newest catalog, because another session may have committed since. */
    void commit(SqlService service, Consumer<String> warnings) {
        service.sourceStatements.commitChanges(
                service.environment.catalogService(),
                editor -> changes.forEach(change -> change.edit().apply(editor, _ -> {})),
                warnings);
    }
}
