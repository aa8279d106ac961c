package io.livemirror.storage.table;

import io.livemirror.core.schema.TableSchema;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/** Lets all sources share one copy of a table's definition, which replay then finds in the processor's cache. */
public final class SchemaInterner {
    private static final Map<TableSchema, WeakReference<TableSchema>> SCHEMAS = new WeakHashMap<>();

    private SchemaInterner() {}

    public static synchronized TableSchema internSchema(TableSchema schema) {
        TableSchema shared = SCHEMAS.computeIfAbsent(schema, WeakReference::new).get();
        return shared == null ? schema : shared;
    }
}
