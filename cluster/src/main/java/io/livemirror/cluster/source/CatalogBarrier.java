package io.livemirror.cluster.source;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.SourceDefinition;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a statement waits for after it has changed the sources that queries read, or an existing table. The change is in
 * effect once each earlier source has saved its version: later batches and watermarks then carry it.
 */
public record CatalogBarrier(Catalog before, Catalog after) {
    public boolean addsSource() {
        return !listReadSourceIds(before).containsAll(listReadSourceIds(after));
    }

    /** Returns a source that is not known to have saved the version, or null if the change is in effect. */
    public @Nullable SourceDefinition findPendingSource(ClusterWatermarks watermarks) {
        boolean changesTable =
                !after.tables().entrySet().containsAll(before.tables().entrySet());
        if (!changesTable && listReadSourceIds(before).equals(listReadSourceIds(after))) {
            return null;
        }
        WatermarkView view = watermarks.getCurrentView();
        for (SourceDefinition source : before.sources().values()) {
            SourceWatermark watermark = view.findSource(source.id());
            if ((changesTable || !source.staged())
                    && (watermark == null || !watermark.finished())
                    && watermarks.getSavedCatalogVersion(source.id()) < after.version()) {
                return source;
            }
        }
        return null;
    }

    private static Set<Integer> listReadSourceIds(Catalog catalog) {
        return catalog.sources().values().stream()
                .filter(source -> !source.staged())
                .map(SourceDefinition::id)
                .collect(Collectors.toSet());
    }
}
