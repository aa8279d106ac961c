package io.livemirror.server.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.livemirror.catalog.NodeDefinition;
import io.livemirror.cluster.source.host.SourceHostOptions;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.log.raft.LogOptions;
import io.livemirror.objectstore.S3Settings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a node's TOML file; docs/configuration.md describes each key. Relative paths are resolved against the
 * file's directory.
 *
 * @param objectDirectory the object store if it is a directory; otherwise {@code s3} is set
 * @param peerAddresses addresses that replace the advertised ones of other nodes, by node id
 */
public record NodeConfig(
        NodeDefinition node,
        String listenHost,
        Path dataDirectory,
        @Nullable Path objectDirectory,
        @Nullable S3Settings s3,
        long memoryBytes,
        long logBudgetBytes,
        boolean diskNeverRollsBack,
        long spillLimitBytes,
        Duration checkpointInterval,
        int queryThreadCount,
        @Nullable Path securityDirectory,
        Map<Integer, InetSocketAddress> peerAddresses) {
    public static final int DEFAULT_SQL_PORT = 5440;
    public static final String DEFAULT_MEMORY = "4g";
    public static final String LOOPBACK_HOST = "127.0.0.1";

    private static final int MAX_NODE_ID = 30_000;
    private static final int MAX_THREAD_COUNT = 1024;
    private static final int MAX_CHECKPOINT_INTERVAL_SECONDS = 600;
    private static final int MAX_PORT = 65_535;

    public static NodeConfig read(Path file) throws IOException {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        ConfigTable table = new ConfigTable(parseToml(file));
        table.requireKey("node_id");
        table.requireKey("data_directory");
        table.requireKey("object_store");
        String listenHost = table.getString("listen_host", LOOPBACK_HOST);
        String objectStore = table.getString("object_store", "");
        boolean isS3 = objectStore.startsWith("s3://");
        if (!isS3 && objectStore.contains("://")) {
            table.addError(
                    "object_store", "\"%s\" is neither a directory nor s3://BUCKET/PREFIX".formatted(objectStore));
        }
        Path dataDirectory = table.getValue("data_directory", directory::resolve, directory);
        long diskBytes = DiskSpace.measureDirectory(dataDirectory).getTotalBytes();
        S3Settings s3 = readS3(table, isS3 ? objectStore : null, diskBytes / 2);
        NodeConfig config = new NodeConfig(
                readNode(table, listenHost),
                listenHost,
                dataDirectory,
                isS3 ? null : directory.resolve(objectStore),
                s3,
                table.getValue("memory", NodeConfig::parseMemory, ByteSizes.parse(DEFAULT_MEMORY)),
                table.getValue(
                        "log_budget",
                        NodeConfig::parseLogBudget,
                        Math.clamp(diskBytes / 10, LogOptions.MIN_BUDGET_BYTES, LogOptions.DEFAULT_BUDGET_BYTES)),
                table.getBoolean("disk_never_rolls_back", false),
                table.getValue("spill_limit", ByteSizes::parse, diskBytes / 5),
                Duration.ofSeconds(table.getInteger(
                        "checkpoint_interval_seconds",
                        1,
                        MAX_CHECKPOINT_INTERVAL_SECONDS,
                        SourceHostOptions.DEFAULT_CHECKPOINT_INTERVAL_SECONDS)),
                table.getInteger(
                        "query_threads",
                        1,
                        MAX_THREAD_COUNT,
                        Runtime.getRuntime().availableProcessors()),
                table.findValue("security_directory", directory::resolve),
                readPeerAddresses(table.getTable("peer_addresses")));
        checkListenHost(table, config);
        table.checkErrors(file.toString());
        return config;
    }

    /** Parses a memory bound, and refuses one that is too small for a node. */
    public static long parseMemory(String text) {
        long byteCount = ByteSizes.parse(text);
        MemoryLayout.divide(byteCount);
        return byteCount;
    }

    /** Returns the effective values of the main keys, one per line and without secrets. */
    public String formatSettings() {
        return """
                node_id = %d
                data_directory = "%s"
                object_store = "%s"
                memory = "%dm"
                log_budget = "%dm"
                disk_never_rolls_back = %b
                spill_limit = "%dm"
                checkpoint_interval_seconds = %d
                query_threads = %d
                zone = "%s"
                gateway_only = %b
                scan_worker = %b
                listen_host = "%s"
                advertised_host = "%s"
                sql_port = %d
                ingest_port = %d
                http_port = %d
                peer_port = %d
                %s
                """.formatted(
                        node.id(),
                        dataDirectory,
                        s3 == null ? objectDirectory : s3,
                        memoryBytes >> 20,
                        logBudgetBytes >> 20,
                        diskNeverRollsBack,
                        spillLimitBytes >> 20,
                        checkpointInterval.toSeconds(),
                        queryThreadCount,
                        node.zone(),
                        node.gatewayOnly(),
                        node.scanWorker(),
                        listenHost,
                        node.host(),
                        node.sqlPort(),
                        node.ingestPort(),
                        node.httpPort(),
                        node.peerPort(),
                        securityDirectory == null
                                ? "# No security_directory: connections are not encrypted."
                                : "security_directory = \"" + securityDirectory + '"');
    }

    public InetSocketAddress createListenAddress(int port) {
        return new InetSocketAddress(listenHost, port);
    }

    private static long parseLogBudget(String text) {
        long byteCount = ByteSizes.parse(text);
        if (byteCount < LogOptions.MIN_BUDGET_BYTES) {
            throw new IllegalArgumentException(
                    "\"%s\" is below the minimum of %dm".formatted(text, LogOptions.MIN_BUDGET_BYTES >> 20));
        }
        return byteCount;
    }

    private static JsonNode parseToml(Path file) throws IOException {
        try {
            return new TomlMapper().readTree(Files.readString(file).replace("\uFEFF", ""));
        } catch (JsonProcessingException e) {
            throw new LivemirrorException(
                    SqlState.CONFIG_FILE_ERROR,
                    "%s, line %d, is not valid TOML: %s"
                            .formatted(file, e.getLocation().getLineNr(), e.getOriginalMessage()),
                    e);
        } catch (CharacterCodingException e) {
            throw new LivemirrorException(SqlState.CONFIG_FILE_ERROR, file + " is not UTF-8 text", e);
        }
    }

    private static NodeDefinition readNode(ConfigTable table, String listenHost) {
        int sqlPort = table.getInteger("sql_port", 1, MAX_PORT - 3, DEFAULT_SQL_PORT);
        NodeDefinition node = new NodeDefinition(
                table.getInteger("node_id", 1, MAX_NODE_ID, 1),
                table.getString("advertised_host", listenHost),
                sqlPort,
                table.getInteger("ingest_port", 1, MAX_PORT, sqlPort + 1),
                table.getInteger("http_port", 1, MAX_PORT, sqlPort + 2),
                table.getInteger("peer_port", 1, MAX_PORT, sqlPort + 3),
                table.getString("zone", ""),
                false,
                table.getBoolean("gateway_only", false),
                table.getBoolean("scan_worker", false));
        if (IntStream.of(sqlPort, node.ingestPort(), node.httpPort(), node.peerPort())
                        .distinct()
                        .count()
                < 4) {
            table.addError("sql_port", "sql_port, ingest_port, http_port and peer_port must differ");
        }
        return node;
    }

    private static @Nullable S3Settings readS3(ConfigTable root, @Nullable String location, long defaultCacheBytes) {
        ConfigTable table = root.getTable("s3");
        if (location == null) {
            if (!table.listKeys().isEmpty()) {
                root.addError("s3", "the section needs an object_store that starts with s3://");
                table.listKeys().forEach(table::findString);
            }
            return null;
        }
        table.requireKey("region");
        String[] bucketAndPrefix = location.substring("s3://".length()).split("/", 2);
        if (bucketAndPrefix[0].isEmpty()) {
            root.addError("object_store", "\"%s\" names no bucket".formatted(location));
        }
        S3Settings settings = new S3Settings(
                bucketAndPrefix[0],
                bucketAndPrefix.length == 2 ? bucketAndPrefix[1] : "",
                table.getString("region", ""),
                table.findValue("endpoint", NodeConfig::parseEndpoint),
                table.findString("access_key_id"),
                table.findString("secret_access_key"),
                table.getValue("cache_size", ByteSizes::parse, defaultCacheBytes));
        if ((settings.accessKeyId() == null) != (settings.secretAccessKey() == null)) {
            table.addError("access_key_id", "set both access_key_id and secret_access_key, or neither");
        }
        return settings;
    }

    private static URI parseEndpoint(String text) {
        if (!text.startsWith("http://") && !text.startsWith("https://")) {
            throw new IllegalArgumentException("\"%s\" does not start with http:// or https://".formatted(text));
        }
        return URI.create(text);
    }

    private static Map<Integer, InetSocketAddress> readPeerAddresses(ConfigTable table) {
        Map<Integer, InetSocketAddress> addresses = new HashMap<>();
        for (String key : table.listKeys()) {
            table.findValue(key, text -> {
                URI uri = URI.create("tcp://" + text);
                addresses.put(Integer.parseInt(key), InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort()));
                return text;
            });
        }
        return addresses;
    }

    private static void checkListenHost(ConfigTable table, NodeConfig config) {
        boolean allowsInsecure = table.getBoolean("allow_insecure", false);
        InetSocketAddress address = config.createListenAddress(0);
        if (address.isUnresolved()) {
            table.addError("listen_host", "cannot resolve \"%s\"".formatted(config.listenHost()));
            return;
        }
        if (address.getAddress().isAnyLocalAddress()) {
            table.requireKey("advertised_host");
        }
        if (!address.getAddress().isLoopbackAddress() && config.securityDirectory() == null && !allowsInsecure) {
            table.addError(
                    "security_directory",
                    "listen_host is not a loopback address, so TLS and passwords are required. Create the directory with"
                            + " `livemirror security init`, or set allow_insecure = true");
        }
    }
}
