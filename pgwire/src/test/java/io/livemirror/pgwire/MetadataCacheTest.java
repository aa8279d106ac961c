package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.Catalog;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.definition.relation.MetadataCache;
import org.junit.jupiter.api.Test;

class MetadataCacheTest extends ServerTestBase {
    @Test
    void cancellationIsNotCachedAsAViewWithoutColumns() throws Exception {
        client.queryRows("CREATE VIEW sample AS SELECT 1 AS first, 2 AS second");
        Catalog catalog = server.catalogService.getCatalog();
        MetadataCache cache = new MetadataCache();
        ThreadBudget.setCurrent(new ThreadBudget() {
            @Override
            protected void resizeReservation(long byteCount) {}

            @Override
            protected void throwIfCancelled() {
                throw new LivemirrorException(SqlState.QUERY_CANCELED, "cancelled by the test");
            }

            @Override
            protected void yieldIfDue() {}
        });
        try {
            assertThatThrownBy(() -> cache.getMetadata(catalog)).hasMessage("cancelled by the test");
        } finally {
            ThreadBudget.setCurrent(null);
        }
    }
}
