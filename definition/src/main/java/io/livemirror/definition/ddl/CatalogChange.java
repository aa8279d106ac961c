package io.livemirror.definition.ddl;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The effect of one DDL statement. The edit runs on the transaction's private catalog when the statement executes, and
 * again on the newest catalog at commit, so it refers to objects by name and has no side effects.
 *
 * @param targets finds the objects that the edit has acted on, which must be the same each time
 * @param commitCheck repeats the statement's checks of state outside the catalog
 */
public record CatalogChange(String commandTag, Edit edit, TargetResolver targets, Runnable commitCheck) {
    public CatalogChange(String commandTag, Edit edit) {
        this(commandTag, edit, (_, _, _) -> Set.of(), () -> {});
    }

    /** Lists the targets of an edit that turned {@code before} into {@code after}, in a transaction on {@code base}. */
    @FunctionalInterface
    public interface TargetResolver {
        Set<StatementTargets.Target> resolveTargets(Catalog base, Catalog before, Catalog after);
    }

    /** Validates a statement against the editor's catalog and applies it. */
    @FunctionalInterface
    public interface Edit {
        void apply(CatalogEditor editor, Consumer<String> notices);
    }
}
