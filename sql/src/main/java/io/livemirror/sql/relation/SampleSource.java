package io.livemirror.sql.relation;

import io.livemirror.core.schema.TableSchema;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Supplies one role's planner with samples of mirrored tables. */
public interface SampleSource {
    SampleSource NONE = new SampleSource() {
        @Override
        public boolean maySample(TableSchema table) {
            return false;
        }

        @Override
        public CompletableFuture<Optional<RowSample>> requestSample(TableSchema table, Set<Integer> columnIds) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
    };

    /** Returns whether plans may depend on the values of {@code table}, which they could reveal. */
    boolean maySample(TableSchema table);

    /** Returns a sample with at least {@code columnIds}. The future completes soon, without a sample if that is slow or fails. */
    CompletableFuture<Optional<RowSample>> requestSample(TableSchema table, Set<Integer> columnIds);
}
