package io.livemirror.definition.ddl;

import io.livemirror.cluster.catalog.CatalogEditor;
import java.util.function.Consumer;

/**
 * The effect of one DDL statement. The edit runs on the transaction's private catalog when the statement executes, and
 * again on the newest catalog at commit, so it refers to objects by name and has no side effects.
 */
public record CatalogChange(String commandTag, Edit edit) {
    /** Validates a statement against the editor's catalog and applies it. */
    @FunctionalInterface
    public interface Edit {
        void apply(CatalogEditor editor, Consumer<String> notices);
    }
}
