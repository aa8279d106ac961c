package io.livemirror.session;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.definition.ddl.CatalogChange;
import io.livemirror.definition.ddl.ReferenceSources;
import io.livemirror.definition.ddl.StatementTargets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The uncommitted DDL of a transaction.
 *
 * @param catalog {@code base} with the changes, which only this transaction sees
 * @param targets for each change, the objects that it acted on when its statement ran
 */
record PendingDefinitions(
        Catalog base, Catalog catalog, List<CatalogChange> changes, List<Set<StatementTargets.Target>> targets) {
    static PendingDefinitions createEmpty(Catalog base) {
        return new PendingDefinitions(base, base, List.of(), List.of());
    }

    PendingDefinitions addChange(CatalogChange change, Consumer<String> notices) {
        CatalogEditor editor = new CatalogEditor(catalog);
        change.edit().apply(editor, notices);
        List<CatalogChange> allChanges = new ArrayList<>(changes);
        allChanges.add(change);
        Catalog edited = editor.getCatalog();
        List<Set<StatementTargets.Target>> allTargets = new ArrayList<>(targets);
        allTargets.add(change.targets().resolveTargets(base, catalog, edited));
        return new PendingDefinitions(base, edited, allChanges, allTargets);
    }

    /** Returns the same changes on another committed catalog, or fails if they conflict with it. */
    PendingDefinitions rebaseChanges(Catalog newBase) {
        if (Math.max(base.definitionVersion(), newBase.definitionVersion())
                        <= Math.min(base.version(), newBase.version())
                && (base.definitionVersion() > 0 || base.version() == newBase.version())) {
            return this;
        }
        CatalogEditor editor = new CatalogEditor(newBase);
        repeatChanges(editor, true);
        return new PendingDefinitions(newBase, editor.getCatalog(), changes, targets);
    }

    private void repeatChanges(CatalogEditor editor, boolean verifiesTargets) {
        Catalog newBase = editor.getCatalog();
        Catalog previous = newBase;
        for (int index = 0; index < changes.size(); index++) {
            CatalogChange change = changes.get(index);
            change.edit().apply(editor, _ -> {});
            if (verifiesTargets) {
                Catalog edited = editor.getCatalog();
                StatementTargets.requireSameTargets(
                        change.commandTag(),
                        targets.get(index),
                        change.targets().resolveTargets(newBase, previous, edited),
                        newBase);
                previous = edited;
            }
        }
    }

    /** Follows the commit. A statement on rights can repeat one that has failed here, so it covers the earlier versions too. */
    void requireRevocations(SqlService service) {
        boolean isRepetition = catalog.equals(base)
                && changes.stream()
                        .anyMatch(change -> change.commandTag()
                                .matches("REVOKE|(ALTER|DROP|REVOKE) ROLE|REASSIGN OWNED|ALTER (SCHEMA|VIEW)"));
        service.environment.propagator().requireRevocations(isRepetition ? 0 : base.version());
    }

    boolean changesSources() {
        return !catalog.sources().equals(base.sources());
    }

    /**
     * Validates the changes again on the newest catalog, because another session may have committed since.
     *
     * @param isUninterrupted whether they came from one script, with no query or client in between. It is then as if the
     *     script had run after that session's commit, so its names may mean other objects than at first.
     */
    void commit(SqlService service, boolean isUninterrupted, Consumer<String> warnings) {
        if (!isUninterrupted) {
            changes.forEach(change -> change.commitCheck().run());
        }
        service.sourceStatements.commitChanges(
                service.environment.catalogService(),
                editor -> {
                    Catalog before = editor.getCatalog();
                    repeatChanges(editor, !isUninterrupted);
                    ReferenceSources.requireUnchangedViews(before, editor.getCatalog());
                },
                warnings);
    }
}
