package io.livemirror.cluster.source.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.TableDefinition;
import io.livemirror.cluster.source.entry.SourceEntry;
import io.livemirror.cluster.source.entry.SourceEntryCodec;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.log.raft.GroupLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The size of the log entries that define tables, and of their headers. */
class TableDefinitionLogTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeDefinitionIsLoggedInPartsOfWhichTheLastHasItsVersion(boolean killsLeader) {
        cluster.raiseFeatureLevel();
        SimulatedSender sender = cluster.addSender();
        assertThat(sender.isSaving()).isTrue();
        // Without checkpoints, the log keeps its entries.
        cluster.objectStore.failureProbability = 1;
        SimulatedNode leader = cluster.findLeader(sender.sourceId);
        GroupLog log =
                cluster.getNode(leader.id % 3 + 1).findGroup(sender.sourceId).getLog();
        long startIndex = log.getLastIndex();
        createTables(200, 40);
        long version = cluster.getCatalog().version();
        if (killsLeader) {
            cluster.waitUntil("a part is logged", () -> log.countBytes(startIndex, log.getLastIndex()) > 200 << 10);
            leader.kill();
        }
        cluster.waitUntil(
                "the version is logged",
                () -> cluster.logChecker.getCommittedCatalogVersion(sender.sourceId) == version);
        cluster.scheduler.runFor(100 * Scheduler.MILLISECOND);

        List<SourceEntry.Tables> entries = new ArrayList<>();
        for (long index = startIndex + 1; index <= log.getLastIndex(); index++) {
            if (SourceEntryCodec.findEntry(log, index) instanceof SourceEntry.Tables tables) {
                entries.add(tables);
                assertThat(log.countBytes(index - 1, index)).isLessThan(150 << 10);
            }
        }
        assertThat(entries.removeLast().tableVersions()).hasSize(201);
        assertThat(entries).hasSizeGreaterThan(5).allMatch(tables -> tables.catalogVersion() < version);
        cluster.objectStore.failureProbability = 0;
        leader.start();
        cluster.checkConvergence();
    }

    @Test
    void headersOfManyStatementsStayWithinTheirShareOfTheHeap() {
        List<Integer> sourceIds =
                Stream.generate(cluster::createSource).limit(3).toList();
        createTables(400, 1);
        cluster.waitUntil("the sources have leaders", cluster::isSettled);
        cluster.objectStore.failureProbability = 1;
        for (int count = 0; count < 250; count++) {
            createTables(1, 1);
            cluster.scheduler.runFor(40 * Scheduler.MILLISECOND);
        }
        long shareBytes = cluster.options.log().maxEntryCount() * 150;
        assertThat(countHeaderBytes(sourceIds)).isLessThan(shareBytes);
        cluster.getNode(1).cutPower();
        cluster.getNode(1).start();
        assertThat(countHeaderBytes(sourceIds)).isLessThan(shareBytes);

        cluster.objectStore.failureProbability = 0;
        long version = cluster.getCatalog().version();
        cluster.waitUntil(
                "the last statement is logged",
                () -> sourceIds.stream().allMatch(id -> cluster.logChecker.getCommittedCatalogVersion(id) == version));
    }

    /** Returns the size of the distinct header arrays on node 1. */
    private long countHeaderBytes(List<Integer> sourceIds) {
        Set<byte[]> headers = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int sourceId : sourceIds) {
            GroupLog log = cluster.getNode(1).findGroup(sourceId).getLog();
            LongStream.rangeClosed(log.getSnapshot().index() + 1, log.getLastIndex())
                    .mapToObj(log::findHeader)
                    .filter(Objects::nonNull)
                    .forEach(headers::add);
        }
        return headers.stream().mapToLong(header -> header.length).sum();
    }

    private void createTables(int tableCount, int columnCount) {
        List<ColumnSchema> columns = IntStream.rangeClosed(1, columnCount)
                .mapToObj(id -> new ColumnSchema(id, "column_" + id, DataType.BIGINT, id > 1, null))
                .toList();
        cluster.updateCatalog(editor -> {
            for (int count = 0; count < tableCount; count++) {
                int tableId = editor.allocateId();
                TableSchema schema = new TableSchema(tableId, 1, "public", "table_" + tableId, columns, List.of(1));
                editor.putTable(new TableDefinition(schema, List.of(), columnCount + 1));
            }
        });
    }
}
