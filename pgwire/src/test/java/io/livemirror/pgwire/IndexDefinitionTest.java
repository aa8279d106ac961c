package io.livemirror.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** CREATE INDEX and DROP INDEX on mirrored tables, and their rows in pg_catalog. */
class IndexDefinitionTest extends ServerTestBase {
    private static final String LIST_INDEXES =
            "SELECT indexdef FROM pg_indexes WHERE indexname NOT LIKE '%pkey' ORDER BY indexname";

    @BeforeEach
    void createIndexes() throws IOException {

        server.catalogService.update(editor -> editor.registerFeatures(1, FeatureRange.SUPPORTED));
        client.queryRows("""
            CREATE TABLE parcel (id integer PRIMARY KEY, code varchar(8), hub integer, note json);
            CREATE INDEX by_code ON parcel (code); CREATE INDEX ON parcel USING btree (hub DESC, code)""");
    }

    @Test
    void listsIndexesInTheCatalog() throws IOException {
        assertThat(client.queryRows("""
            SELECT indexrelid::regclass, relkind, indisprimary, indisunique, indnatts, pg_get_indexdef(indexrelid, 0, true)
            FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = 'parcel'::regclass ORDER BY relname"""))
                .containsExactly(
                        "by_code|i|f|f|1|CREATE INDEX by_code ON public.parcel USING btree (code)",
                        "parcel_hub_code_idx|i|f|f|2|CREATE INDEX parcel_hub_code_idx ON public.parcel USING btree (hub, code)",
                        "parcel_pkey|i|t|t|1|CREATE UNIQUE INDEX parcel_pkey ON public.parcel USING btree (id)");
    }

    @Test
    void followsChangesOfItsTable() throws IOException {
        client.queryRows("""
            ALTER TABLE parcel RENAME code TO label; ALTER TABLE parcel ALTER label TYPE text;
            ALTER TABLE parcel DROP hub; ALTER TABLE parcel RENAME TO item""");
        assertThat(client.queryRows(LIST_INDEXES))
                .containsExactly("CREATE INDEX by_code ON public.item USING btree (label)");

        client.queryRows("BEGIN; DROP INDEX by_code; ROLLBACK");
        assertThat(client.queryRows(LIST_INDEXES)).hasSize(1);
        client.queryRows("DROP INDEX by_code; CREATE INDEX by_id ON item (id); DROP TABLE item");
        assertThat(server.getCatalogService().getCatalog().indexes()).isEmpty();
    }

    @Test
    void refusesInvalidIndexes() throws IOException {
        client.queryRows("CREATE VIEW codes AS SELECT code FROM parcel; CREATE ROLE ana");
        Map<String, String> expectedStates = Map.of(
                "CREATE INDEX by_code ON parcel (hub)", "42P07",
                "CREATE INDEX codes ON parcel (hub)", "42P07",
                "CREATE UNIQUE INDEX ON parcel (code)", "0A000",
                "CREATE INDEX ON parcel (missing)", "42703",
                "CREATE INDEX ON parcel (note)", "42704",
                "CREATE INDEX ON codes (code)", "42809",
                "DROP INDEX missing", "42704",
                "SET ROLE ana; CREATE INDEX ON parcel (hub)", "42501",
                "SET ROLE ana; DROP INDEX by_code", "42501");
        for (Map.Entry<String, String> entry : expectedStates.entrySet()) {
            assertThat(client.queryError(entry.getKey())).as(entry.getKey()).startsWith(entry.getValue());
        }
        assertThat(client.queryRows(LIST_INDEXES)).hasSize(2);
    }
}
