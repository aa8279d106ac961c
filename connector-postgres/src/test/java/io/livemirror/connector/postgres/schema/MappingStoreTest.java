package io.livemirror.connector.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.connector.postgres.source.ServerIdentity;
import io.livemirror.connector.runtime.schema.TableMapping;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class MappingStoreTest {
    /** Written by 0.1.0 for {@code CREATE TABLE orders (id int PRIMARY KEY)}. */
    private static final String VERSION_1_STATE = """
            {"formatVersion":1, "identity":{"systemId":"7727671132846131013", "timeline":1},
            "tables":{"\\"public\\".\\"orders\\"":{"source":{"oid":16384, "schemaName":"public", "name":"orders",
            "isPartitioned":false, "columns":[{"number":1, "name":"id", "typeOid":23, "typeModifier":-1,
            "type":{"kind":"INTEGER", "precision":-1, "scale":0}, "missingValue":null, "rowVersion":"752",
            "enumLabels":[]}], "keyNames":["id"], "keyProblem":null, "rowFilterOid":0, "membership":"16390:752:16391/",
            "fileNodes":{"16384":16384}}, "tableId":2, "columnIds":{"1":1}, "layouts":[{"shape":{"columns":[{"name":"id",
            "typeOid":23, "typeModifier":-1}]}, "columnNumbers":[1]}], "reloadCount":0, "isLoaded":true, "problem":null}}}""";

    @Test
    void versionOneIsReadWithNoVersionsToCompare() throws IOException {
        byte[] content = VERSION_1_STATE.getBytes(UTF_8);
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        long stateId = 1L << 32 | checksum.getValue();
        MemoryObjectStore objects = new MemoryObjectStore();
        objects.putIfAbsent("postgres/7/%016x".formatted(stateId), MemorySegment.ofArray(content));

        TableMapping mapping = ServerIdentity.createStore(objects, 7)
                .findState(stateId)
                .tables()
                .get("\"public\".\"orders\"");

        assertThat(mapping.isLoaded()).isTrue();
        assertThat(mapping.source().keyNames()).containsExactly("id");
        assertThat(mapping.source().versions()).isEmpty();
        assertThat(mapping.source().hasUnexplainedFile()).isFalse();
    }
}
