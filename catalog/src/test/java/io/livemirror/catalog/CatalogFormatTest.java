package io.livemirror.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.livemirror.core.Checksums;
import io.livemirror.protocol.transport.FeatureRange;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** Release 0.6.0 wrote {@code catalog-0.6.0.json}, and refuses a catalog with an unknown field or version. */
class CatalogFormatTest {
    private static final int HEADER_BYTES = 8;

    @Test
    void level4CatalogHasOnlyTheFieldsOfItsRelease() throws IOException {
        byte[] released = readReleasedCatalog();

        byte[] rewritten = CatalogStore.encodeCatalog(CatalogStore.decodeCatalog(released, "released"));

        assertThat(CatalogStore.verifyCatalog(rewritten, "rewritten")).isEqualTo(6);
        assertThat(parseJson(rewritten))
                .as("a later field must be omitted while it is empty, by @JsonInclude")
                .isEqualTo(parseJson(released));
    }

    @Test
    void level5CatalogHasVersion7() throws IOException {
        CatalogEditor editor = new CatalogEditor(CatalogStore.decodeCatalog(readReleasedCatalog(), "released"));
        editor.registerFeatures(1, FeatureRange.SUPPORTED);

        assertThat(CatalogStore.verifyCatalog(CatalogStore.encodeCatalog(editor.getCatalog()), "upgraded"))
                .isEqualTo(7);
    }

    private static byte[] readReleasedCatalog() throws IOException {
        try (InputStream input = CatalogFormatTest.class.getResourceAsStream("catalog-0.6.0.json")) {
            byte[] json = input.readAllBytes();
            return ByteBuffer.allocate(HEADER_BYTES + json.length)
                    .putInt(6)
                    .putInt(Checksums.computeChecksum(json))
                    .put(json)
                    .array();
        }
    }

    private static JsonNode parseJson(byte[] content) throws IOException {
        return new ObjectMapper().readTree(content, HEADER_BYTES, content.length - HEADER_BYTES);
    }
}
