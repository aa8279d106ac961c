package io.livemirror.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeConfigTest {
    private static final String MINIMAL = "node_id = 2\ndata_directory = 'data'\nobject_store = 'objects'\n";

    @TempDir
    Path directory;

    @Test
    void minimalFileGetsSafeDefaults() throws IOException {
        NodeConfig config = read(MINIMAL);
        assertThat(config.listenHost()).isEqualTo("127.0.0.1");
        assertThat(config.node().peerPort()).isEqualTo(5443);
        assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
        assertThat(config.memoryBytes()).isEqualTo(4L << 30);
        assertThat(read("\uFEFF" + MINIMAL.replace("\n", "\r\n\r\n") + "memory = '4 GiB'"))
                .isEqualTo(config);
    }

    @Test
    void logBudgetHasADefaultAndAMinimum() throws IOException {
        long diskBytes = Files.getFileStore(directory).getTotalSpace();
        assertThat(read(MINIMAL).logBudgetBytes()).isEqualTo(Math.clamp(diskBytes / 10, 512L << 20, 256L << 30));
        assertThat(read(MINIMAL + "log_budget = '20g'").logBudgetBytes()).isEqualTo(20L << 30);
        assertThatThrownBy(() -> read(MINIMAL + "log_budget = '100m'"))
                .hasMessageContaining("log_budget: \"100m\" is below the minimum of 512m");
    }

    @Test
    void everyWrongKeyIsNamed() {
        assertThatThrownBy(() -> read(
                        "node_id = 0\nmemory = 4\nsqlport = 1\nobject_store = 's3://bucket'\n[s3]\nendpoint = 'host'"))
                .hasMessageContaining("node_id: \"0\" is not an integer from 1")
                .hasMessageContaining("data_directory: the key is required")
                .hasMessageContaining("memory: \"4\" is not a size")
                .hasMessageContaining("sqlport: the key is unknown")
                .hasMessageContaining("s3.region: the key is required")
                .hasMessageContaining("s3.endpoint: \"host\" does not start with http");
    }

    @Test
    void requiredValueCannotBeEmpty() {
        assertThatThrownBy(() -> read(MINIMAL.replace("'objects'", "''")))
                .hasMessageContaining("object_store: the value is empty");
    }

    @Test
    void publicListenerRequiresSecurity() throws IOException {
        String publicListener = MINIMAL + "listen_host = '0.0.0.0'\nadvertised_host = 'mirror1'\n";
        assertThatThrownBy(() -> read(publicListener)).hasMessageContaining("TLS and passwords are required");
        assertThat(read(publicListener + "allow_insecure = true").securityDirectory())
                .isNull();
        assertThat(read(publicListener + "security_directory = 'tls'").securityDirectory())
                .isEqualTo(directory.resolve("tls"));
    }

    private NodeConfig read(String text) throws IOException {
        return NodeConfig.read(Files.writeString(directory.resolve("node.toml"), text));
    }
}
