package io.livemirror.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.catalog.TableDefinition;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.schema.ColumnSchema;
import io.livemirror.core.schema.TableSchema;
import io.livemirror.core.type.DataType;
import io.livemirror.protocol.ingest.IngestCodec;
import io.livemirror.protocol.ingest.IngestMessage;
import io.livemirror.protocol.ingest.IngestMessage.Description;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The definitions take more than a client accepts in one message. */
class DescriptionPagesTest {
    private static final List<ColumnSchema> COLUMNS = IntStream.rangeClosed(1, 10)
            .mapToObj(id -> new ColumnSchema(id, "column_" + id, DataType.TEXT, id > 1, "x".repeat(16_000)))
            .toList();
    private static final List<TableDefinition> TABLES = IntStream.range(0, 220)
            .mapToObj(id -> new TableDefinition(
                    new TableSchema(id, 1, "public", "table_" + id, COLUMNS, List.of(1)), List.of(), 11))
            .toList();

    private final EmbeddedChannel server = new EmbeddedChannel(IngestCodec.createForServer());
    private final EmbeddedChannel client = new EmbeddedChannel(IngestCodec.createForClient());

    @Test
    void pagesAddUpToAllDefinitions() {
        DescriptionPages pages =
                new DescriptionPages(TABLES.iterator(), List.of("host:1"), DescriptionPages.PAGE_BYTES, true);
        List<Description> received = new ArrayList<>();
        do {
            received.add((Description) transferMessage(pages.createNextPage()));
        } while (received.getLast().hasMorePages());

        Description whole = Description.joinPages(received);

        assertThat(received).hasSize(110);
        assertThat(whole.tables())
                .isEqualTo(TABLES.stream().map(TableDefinition::schema).toList());
        assertThat(whole.formerColumnIds()).hasSize(TABLES.size());
        assertThat(whole.servers()).containsExactly("host:1");
    }

    @Test
    void clientWithoutPagesIsToldToUpgrade() {
        Description whole = new DescriptionPages(TABLES.iterator(), List.of(), Long.MAX_VALUE, true).createNextPage();

        IngestMessage.Failure failure = (IngestMessage.Failure) transferMessage(whole);

        assertThat(failure.toException().getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
        assertThat(failure.toException()).hasMessageContaining("0.4.0");
    }

    private IngestMessage transferMessage(IngestMessage message) {
        server.writeOutbound(message);
        Object encoded = server.readOutbound();
        client.writeInbound(encoded);
        return client.readInbound();
    }
}
