package io.livemirror.session;

import static io.livemirror.cluster.snapshot.SnapshotRules.formatMillis;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.WritableTable;
import io.livemirror.cluster.source.ClusterWatermarks;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.time.Clock;
import io.livemirror.query.ResultSnapshot;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies {@code max_staleness} to materialized views, each of which has the snapshot of its last refresh. */
final class ViewSnapshots {
    private ViewSnapshots() {}

    /** Returns the {@link WritableTable#snapshotMicros} of a query's result, which is as old as any materialized view that it reads. */
    static @Nullable Long findOldestSnapshot(QueryRunner.Execution execution) {
        long oldestMicros = execution.rows().getSnapshotMicros().orElse(WritableTable.NO_SNAPSHOT);
        ResultSnapshot snapshot = execution.rows().findSnapshot();
        if (snapshot != null) {
            oldestMicros = Math.min(oldestMicros, snapshot.timestamps().computeOldestMicros());
        }
        for (WritableTable view :
                listViews(execution.plan().query().reads(), execution.plan().catalog())) {
            Long micros = view.snapshotMicros();
            if (micros == null) {
                return null;
            }
            oldestMicros = Math.min(oldestMicros, micros);
        }
        return oldestMicros;
    }

    static void requireFreshViews(
            List<RelationRead> reads, Catalog catalog, long limitMicros, ClusterWatermarks watermarks) {
        for (WritableTable view : listViews(reads, catalog)) {
            Long micros = view.snapshotMicros();
            if (micros == null) {
                throw createRefusal(view, "has an unknown snapshot, which may exceed", limitMicros);
            }
            long nowMicros = Math.max(watermarks.getView().getClusterMicros(), Clock.SYSTEM.getWallMicros());
            if (micros < nowMicros - limitMicros) {
                throw createRefusal(
                        view, "is too stale: lag=%s exceeds".formatted(formatMillis(nowMicros - micros)), limitMicros);
            }
        }
    }

    private static List<WritableTable> listViews(List<RelationRead> reads, Catalog catalog) {
        List<WritableTable> views = new ArrayList<>();
        for (RelationRead read : reads) {
            WritableTable table = read.relation() instanceof Relation.MirroredTable relation && relation.isWritable()
                    ? catalog.getWorkspaces().tables().get(relation.schema().id())
                    : null;
            if (table != null && table.isMaterializedView()) {
                views.add(table);
            }
        }
        return views;
    }

    private static LivemirrorException createRefusal(WritableTable view, String problem, long limitMicros) {
        return new LivemirrorException(
                SqlState.SNAPSHOT_TOO_OLD,
                "materialized view \"%s\" %s max_staleness=%s; run REFRESH MATERIALIZED VIEW, or raise the limit"
                        .formatted(view.getSchema().formatName(), problem, formatMillis(limitMicros)));
    }
}
