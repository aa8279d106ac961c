package io.livemirror.server.ingest;

import io.livemirror.catalog.TableDefinition;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.protocol.ingest.IngestMessage.Description;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Divides the definitions of a catalog into messages, so that no connection holds all of them encoded. */
final class DescriptionPages {
    static final long PAGE_BYTES = 256 << 10;

    /** About the JSON of a column without a default. */
    private static final int COLUMN_BYTES = 160;

    private final Iterator<TableDefinition> tables;
    private final List<String> servers;
    private final long pageBytes;
    private final boolean acceptsComputedDefaults;

    /** A page ends with the table that takes it above about {@code pageBytes}. */
    DescriptionPages(
            Iterator<TableDefinition> tables, List<String> servers, long pageBytes, boolean acceptsComputedDefaults) {
        this.tables = tables;
        this.servers = servers;
        this.pageBytes = pageBytes;
        this.acceptsComputedDefaults = acceptsComputedDefaults;
    }

    Description createNextPage() {
        List<TableSchema> schemas = new ArrayList<>();
        Map<Integer, Map<String, Integer>> formerColumnIds = new HashMap<>();
        for (long byteCount = 0; byteCount < pageBytes && tables.hasNext(); ) {
            TableDefinition table = tables.next();
            schemas.add(table.createSenderSchema(acceptsComputedDefaults));
            formerColumnIds.put(table.schema().id(), table.formerColumnIds());
            for (ColumnSchema column : table.schema().columns()) {
                byteCount += COLUMN_BYTES
                        + (column.defaultText() == null
                                ? 0
                                : column.defaultText().length());
            }
        }
        return new Description(schemas, servers, formerColumnIds, tables.hasNext());
    }
}
