package io.livemirror.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.objectstore.InterceptedObjectStore;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Catalog puts whose responses are lost, delayed or errors. */
class AmbiguousCommitTest {
    private final MemoryObjectStore objects = new MemoryObjectStore();
    private final InterceptedObjectStore store = new InterceptedObjectStore(objects, "catalog/");
    private final CatalogService node = new CatalogService(store);
    private final CatalogService otherNode = new CatalogService(objects);

    AmbiguousCommitTest() throws IOException {}

    @Test
    void editIsNotRepeatedAfterItsVersionWasReplacedByATombstone() {
        store.interceptNextPut(put -> {
            assertThat(put.getAsBoolean()).isTrue();
            appendEntry(otherNode, "other");
            return put.getAsBoolean();
        });

        appendEntry(node, "own");

        assertThat(listEntries(otherNode.refresh())).containsExactly("own", "other");
    }

    @Test
    void appliedPutThatFailsIsASuccess() {
        store.interceptNextPut(put -> {
            assertThat(put.getAsBoolean()).isTrue();
            throw new IOException("connection reset");
        });

        appendEntry(node, "own");

        assertThat(listEntries(node.getCatalog())).containsExactly("own");
    }

    @Test
    void outcomeIsUnknownOnceTheVersionIdIsNoLongerRecorded() {
        store.interceptNextPut(put -> {
            assertThat(put.getAsBoolean()).isTrue();
            IntStream.range(0, 256).forEach(_ -> otherNode.update(CatalogEditor::allocateId));
            return false;
        });

        assertThatThrownBy(() -> appendEntry(node, "own")).hasMessageContaining("unknown whether");
        assertThat(listEntries(otherNode.refresh())).containsExactly("own");
    }

    /** Each edit takes effect once if it succeeds, and after an error only if that is 08007. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void seededHistoryHasEachEditAtMostOnce(long seed) throws IOException {
        Random random = new Random(seed);
        List<InterceptedObjectStore> stores = List.of(store, new InterceptedObjectStore(objects, "catalog/"));
        List<CatalogService> nodes = List.of(node, new CatalogService(stores.getLast()));
        List<String> committed = new ArrayList<>();
        List<String> unknown = new ArrayList<>();
        List<BooleanSupplier> delayedPuts = new ArrayList<>();
        for (int index = 0; index < 150; index++) {
            String name = "edit_" + index;
            int nodeIndex = random.nextInt(nodes.size());
            InterceptedObjectStore faulty = stores.get(nodeIndex);
            faulty.isAvailable = random.nextInt(10) > 0;
            faulty.interceptNextPut(put -> {
                if (random.nextBoolean()) {
                    var _ = put.getAsBoolean();
                } else {
                    delayedPuts.add(put);
                }
                if (random.nextBoolean()) {
                    appendEntry(otherNode, "concurrent_" + name);
                    committed.add("concurrent_" + name);
                }
                if (random.nextBoolean()) {
                    return put.getAsBoolean();
                }
                faulty.isAvailable = random.nextBoolean();
                throw new IOException("status=503");
            });
            try {
                appendEntry(nodes.get(nodeIndex), name);
                committed.add(name);
            } catch (LivemirrorException e) {
                if (e.getSqlState().getCode().equals("08007")) {
                    unknown.add(name);
                }
            }
            while (!delayedPuts.isEmpty() && random.nextBoolean()) {
                var _ = delayedPuts.removeLast().getAsBoolean();
            }
        }

        List<String> entries = listEntries(otherNode.refresh());
        assertThat(entries).doesNotHaveDuplicates().containsAnyElementsOf(unknown);
        assertThat(entries.stream().filter(name -> !unknown.contains(name)))
                .containsExactlyInAnyOrderElementsOf(committed);
    }

    /** An edit that is not idempotent. */
    private static void appendEntry(CatalogService catalogs, String name) {
        catalogs.update(editor -> editor.addSchema(name + ":" + editor.allocateId()));
    }

    private static List<String> listEntries(Catalog catalog) {
        return catalog.schemaNames().stream()
                .skip(1)
                .map(name -> name.substring(0, name.indexOf(':')))
                .toList();
    }
}
