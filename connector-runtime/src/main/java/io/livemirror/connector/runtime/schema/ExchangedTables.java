package io.livemirror.connector.runtime.schema;

import io.livemirror.catalog.BindingRegistry;
import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogEditor;
import io.livemirror.catalog.TableOrigin;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Input;
import io.livemirror.connector.runtime.schema.PublicationReconciler.Result;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Tells a shard that has exchanged the names of its tables from one that has yet to, since both have the same names. An exchange in one
 * reading keeps the mirrored tables' names. One in several readings renames them, and makes them await every other shard.
 */
final class ExchangedTables {
    private ExchangedTables() {}

    /** {@code results} are those of the edit that {@code editor} has. */
    static void followExchanges(Input input, CatalogEditor editor, Map<String, Result> results) {
        recordExchange(input, editor, results);
        releaseExchangedSources(input.sourceId(), editor);
    }

    private static void recordExchange(Input input, CatalogEditor editor, Map<String, Result> results) {
        Map<Integer, Integer> oldOidsByTableId = new HashMap<>();
        Set<Integer> newOids = new HashSet<>();
        Map<Integer, TableMapping> oldMappings = new HashMap<>();
        input.mappings().values().forEach(mapping -> oldMappings.put(mapping.tableId(), mapping));
        results.values().forEach(result -> {
            TableMapping mapping = result.mapping();
            TableMapping old = oldMappings.get(mapping.tableId());
            if (old != null
                    && old.tableId() != 0
                    && old.source().oid() != mapping.source().oid()) {
                oldOidsByTableId.put(old.tableId(), old.source().oid());
                newOids.add(mapping.source().oid());
            }
        });
        oldOidsByTableId.forEach((tableId, oldOid) -> {
            if (newOids.contains(oldOid)) {
                TableOrigin.Builder origin =
                        new TableOrigin.Builder(editor.getBindings().getOrigin(tableId), editor.getCatalog());
                if (!origin.unexchangedSourceIds.remove(input.sourceId())) {
                    origin.bindings.keySet().stream()
                            .filter(id -> id != input.sourceId())
                            .forEach(origin.unexchangedSourceIds::add);
                }
                editor.putOrigin(tableId, origin.build());
            }
        });
    }

    /** Once {@code sourceId} has repeated an exchange in several readings, the sources that ran it earlier match their tables by name again. */
    private static void releaseExchangedSources(int sourceId, CatalogEditor editor) {
        Catalog catalog = editor.getCatalog();
        Map<Integer, TableOrigin.Builder> origins = new HashMap<>();
        Set<String> names = new HashSet<>();
        catalog.tables().forEach((tableId, table) -> {
            TableOrigin origin = catalog.bindings().getOrigin(tableId);
            if (origin.unexchangedSourceIds().contains(sourceId)
                    && origin.awaitedSourceIds().stream()
                            .anyMatch(id -> !origin.unexchangedSourceIds().contains(id))) {
                origins.put(tableId, new TableOrigin.Builder(origin, catalog));
                names.add(BindingRegistry.formatName(table.schema()));
            }
        });
        Set<Integer> releasedIds = new HashSet<>();
        for (int otherId :
                origins.isEmpty() ? Set.<Integer>of() : catalog.sources().keySet()) {
            boolean hasExchanged = origins.values().stream()
                    .allMatch(origin -> origin.awaitedSourceIds.contains(otherId)
                            && !origin.unexchangedSourceIds.contains(otherId)
                            && !origin.awaitedSourceIds.contains(sourceId));
            if (hasExchanged
                    && !Objects.requireNonNull(catalog.sources().get(otherId)).finished()
                    && listBoundNames(origins, sourceId).equals(names)
                    && listBoundNames(origins, otherId).equals(names)) {
                releasedIds.add(otherId);
            }
        }
        if (!releasedIds.isEmpty()) {
            origins.forEach((tableId, origin) -> {
                // The tables still await the sources that have not migrated.
                origin.unexchangedSourceIds.clear();
                origin.awaitedSourceIds.removeAll(releasedIds);
                releasedIds.forEach(id -> origin.validFromMicros.put(id, TableOrigin.UNSEEN));
                editor.putOrigin(tableId, origin.build());
            });
        }
    }

    private static Set<String> listBoundNames(Map<Integer, TableOrigin.Builder> origins, int sourceId) {
        Set<String> names = new HashSet<>();
        origins.values().stream()
                .map(origin -> origin.bindings.get(sourceId))
                .filter(binding -> binding != null && binding.published())
                .forEach(binding -> names.add(binding.name()));
        return names;
    }
}
