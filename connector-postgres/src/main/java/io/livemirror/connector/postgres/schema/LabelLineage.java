package io.livemirror.connector.postgres.schema;

import io.livemirror.cluster.catalog.Catalog;
import io.livemirror.cluster.catalog.CatalogEditor;
import io.livemirror.cluster.catalog.ViewDefinition;
import io.livemirror.connector.postgres.source.PublishedColumn;
import io.livemirror.connector.postgres.source.PublishedTable;
import io.livemirror.core.schema.RenamedLabel;
import io.livemirror.core.schema.ViewBinding;
import io.livemirror.core.type.EnumType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Records a source's renamed enum values in the views whose constants can name them. */
final class LabelLineage {
    private LabelLineage() {}

    static void updateViews(CatalogEditor editor, int sourceId, PublishedTable previous, PublishedTable table) {
        for (PublishedColumn column : table.columns()) {
            PublishedColumn old = previous.findColumn(column.number());
            if (old != null && !old.equals(column) && column.type().details() instanceof EnumType type) {
                updateViews(
                        editor,
                        sourceId,
                        RenamedLabel.formatTypeName(type),
                        mapLabelsByOid(old),
                        mapLabelsByOid(column));
            }
        }
    }

    private static void updateViews(
            CatalogEditor editor,
            int sourceId,
            String typeName,
            Map<String, String> oldLabels,
            Map<String, String> newLabels) {
        Catalog catalog = editor.getCatalog();
        for (ViewDefinition view : catalog.views().values()) {
            ViewBinding binding = view.binding();
            if (binding == null) {
                continue;
            }
            List<RenamedLabel> renames = new ArrayList<>(binding.renamedLabels());
            oldLabels.forEach((oid, label) -> {
                if (mayHaveConstant(view.queryText(), label)
                        && renames.stream()
                                .noneMatch(rename -> rename.sourceId() == sourceId
                                        && (rename.oid().equals(oid) || rename.matchesConstant(typeName, label)))) {
                    renames.add(new RenamedLabel(sourceId, oid, typeName, label, label, catalog.nextId()));
                }
            });
            renames.replaceAll(rename -> rename.sourceId() == sourceId && newLabels.containsKey(rename.oid())
                    ? rename.withNames(typeName, newLabels.get(rename.oid()))
                    : rename);
            renames.removeIf(rename -> rename.label().equals(rename.currentLabel()));
            editor.putView(view.withBinding(binding.withRenamedLabels(renames)));
        }
    }

    /** A constant can spell its label with escapes. */
    private static boolean mayHaveConstant(String queryText, String label) {
        return queryText.contains(label) || label.contains("'") || queryText.contains("\\") || queryText.contains("&'");
    }

    private static Map<String, String> mapLabelsByOid(PublishedColumn column) {
        Map<String, String> labels = new TreeMap<>();
        column.enumLabels().stream().map(entry -> entry.split(":", 2)).forEach(parts -> labels.put(parts[0], parts[1]));
        return labels;
    }
}
