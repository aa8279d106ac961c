package io.livemirror.definition.ddl;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.SourceDefinition;
import io.livemirror.cluster.catalog.TableDefinition;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;

/** Keeps each table's reference source among the sources that queries read. */
final class ReferenceSources {
    private ReferenceSources() {}

    static void requireActiveSource(Catalog catalog, String sourceName) {
        SourceDefinition source = catalog.findSource(sourceName);
        if (source == null) {
            throw new LivemirrorException(SqlState.UNDEFINED_OBJECT, "source \"" + sourceName + "\" does not exist");
        }
        if (source.staged()) {
            throw new LivemirrorException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "source \"" + sourceName + "\" is staged; activate it before it becomes a reference source");
        }
    }

    static void requireExistingSources(Catalog catalog) {
        for (TableDefinition table : catalog.tables().values()) {
            String sourceName = table.referenceSourceName();
            if (sourceName != null && catalog.findSource(sourceName) == null) {
                throw new LivemirrorException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "source \"%s\" is the reference source of table \"%s\"; first choose another with ALTER TABLE ... SET REFERENCE SOURCE"
                                .formatted(sourceName, table.schema().formatName()));
            }
        }
    }
}
