package io.livemirror.connector.spi;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.objectstore.MemoryObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UrlCipherTest {
    private static final String URL = "postgresql://user:password-4711@host/orders";

    private final MemoryObjectStore objects = new MemoryObjectStore();

    @Test
    void urlIsReadableOnlyWithTheSecretAndUntilItIsErased() {
        UrlCipher cipher = createCipher("first");
        String storedUrl = cipher.encryptUrl(URL);
        assertThat(cipher.decryptUrl(storedUrl)).isEqualTo(URL);
        assertThatThrownBy(() -> createCipher("second").decryptUrl(storedUrl)).hasMessageContaining("secret.key");
        String saltKey = objects.list("secrets/").getFirst();
        for (int byteCount : new int[] {32, 5}) {
            objects.put(saltKey, MemorySegment.ofArray(new byte[byteCount]));
            assertThatThrownBy(() -> cipher.decryptUrl(storedUrl)).hasMessageContaining(saltKey + " is damaged");
        }
        cipher.eraseUrl(storedUrl);
        assertThatThrownBy(() -> cipher.decryptUrl(storedUrl)).hasMessageContaining("is missing");
    }

    @Test
    void plainUrlLeavesEveryCatalogVersionAndMovesToANewSecret() throws IOException {
        CatalogService catalogs = new CatalogService(objects);
        catalogs.update(editor -> {
            editor.putNode(new NodeDefinition(1, "localhost", 1, 2, 3, 4, "", false));
            editor.createSource("shard", false, new SourceOrigin("test", URL, Map.of(), Map.of(), null, 0));
        });

        createCipher("first").encryptStoredUrls(catalogs);
        createCipher("second", "first").encryptStoredUrls(catalogs);

        for (String key : objects.list("")) {
            assertThat(new String(objects.get(key), ISO_8859_1)).doesNotContain("password-4711");
        }
        assertThat(createCipher("second")
                        .decryptUrl(catalogs.getCatalog()
                                .findSource("shard")
                                .origin()
                                .connectionUrl()))
                .isEqualTo(URL);
    }

    private UrlCipher createCipher(String... secrets) {
        return new UrlCipher(
                objects,
                () -> Stream.of(secrets)
                        .map(secret -> secret.getBytes(ISO_8859_1))
                        .toList());
    }
}
