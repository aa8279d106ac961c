package io.livemirror.definition.security;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.RoleDefinition;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.TableOrigin.Refusal;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.List;

/** Enforces each {@link Refusal} of a table whose identity a source could not prove. */
public final class UnconfirmedTables {
    private UnconfirmedTables() {}

    /**
     * Fails if {@code catalog} refuses {@code read}, whose relation has {@code relationId} there. A role gets the error of a missing
     * privilege, because none of its rights covers the source's table yet.
     *
     * @param sourceIds the sources that the query can read
     */
    static void checkRead(
            RoleDefinition reader, RelationRead read, int relationId, List<Integer> sourceIds, Catalog catalog) {
        catalog.bindings().getOrigin(relationId).refusals().forEach((sourceId, refusal) -> {
            SourceDefinition source = catalog.sources().get(sourceId);
            if (source != null
                    && sourceIds.contains(sourceId)
                    && read.relation() instanceof Relation.MirroredTable table
                    && (refusal == Refusal.ALL_QUERIES || read.isThroughView() || !reader.administrator())) {
                String cause = describeRefusal(table.schema().formatName(), source.name());
                throw reader.administrator()
                        ? new LivemirrorException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, cause)
                        : Privileges.createDenial("table " + table.name() + ": " + cause);
            }
        });
    }

    /** Fails if {@code source} has a table that awaits its confirmation. */
    public static void requireConfirmedTables(Catalog catalog, SourceDefinition source) {
        catalog.tables().forEach((tableId, table) -> {
            if (catalog.bindings().getOrigin(tableId).refusals().containsKey(source.id())) {
                throw new LivemirrorException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        describeRefusal(table.schema().formatName(), source.name()));
            }
        });
    }

    private static String describeRefusal(String tableName, String sourceName) {
        return "source \"%2$s\" has matched table %1$s only by its name, so it can have the data of other tables or columns; a superuser must check its grants, policies, views and excluded columns, and run ALTER SOURCE %2$s CONFIRM TABLE %1$s, or RELOAD TABLE"
                .formatted(tableName, sourceName);
    }
}
