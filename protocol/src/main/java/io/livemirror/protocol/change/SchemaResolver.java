package io.livemirror.protocol.change;

import io.livemirror.core.schema.TableSchema;
import org.jspecify.annotations.Nullable;

/** Supplies the table definitions to which {@link ChangeBatchCodec} converts the changes that it decodes. */
@FunctionalInterface
public interface SchemaResolver {
    /**
     * Returns a definition of at least {@code minimumVersion}, or null to skip the changes of a dropped table.
     *
     * @param minimumVersion the version with which the client wrote the changes
     */
    @Nullable
    TableSchema findSchema(int tableId, int minimumVersion);

    /** Receives each table's definition as the sender had it, during validation. */
    default void noteWrittenTable(WrittenTable table) {}
}
