package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.Catalog;
import java.util.Set;
import java.util.function.IntPredicate;

/** Decides whether a table that is matched by name can open another table's data. */
public final class TableExposure {
    private TableExposure() {}

    /** Returns a test of whether {@code tableId} would open hidden rows or excluded columns of another mirrored table, or of 0. */
    public static IntPredicate createExposureTest(Catalog catalog, int tableId) {
        Set<String> excludedNames = catalog.bindings().getOrigin(tableId).excludedColumnNames();
        return GrantRevoker.createExposureTest(catalog, tableId)
                .or(otherId -> !excludedNames.containsAll(
                        catalog.bindings().getOrigin(otherId).excludedColumnNames()));
    }
}
