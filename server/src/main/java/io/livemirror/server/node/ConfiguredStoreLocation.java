package io.livemirror.server.node;

import io.livemirror.catalog.CatalogStore;
import io.livemirror.cluster.identity.StoreLocation;
import io.livemirror.objectstore.S3Settings;
import io.livemirror.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The location of the object store that a node's configuration names. */
record ConfiguredStoreLocation(NodeConfig config) implements StoreLocation {
    /** Exceeds the granularity of file times. */
    private static final Duration FILE_TIME_TOLERANCE = Duration.ofSeconds(2);

    /** An inode number stays the same when a directory is renamed or mounted elsewhere, and differs in a copy. */
    @Override
    public String readName() throws IOException {
        S3Settings s3 = config.s3();
        if (s3 != null) {
            return s3.endpoint() == null ? s3.toString() : s3 + ENDPOINT_SEPARATOR + s3.endpoint();
        }
        return "directory with inode "
                + Files.getAttribute(getDirectory().resolve(CatalogStore.OWNER_PREFIX), "unix:ino");
    }

    @Override
    public @Nullable Mount findMount() throws IOException {
        if (config.s3() != null) {
            return null;
        }
        long deviceNumber = (Long) Files.getAttribute(getDirectory(), "unix:dev");
        return new Mount(
                String.valueOf(deviceNumber),
                getDirectory().toRealPath().toString(),
                BlockDevices.SYSTEM.findVolumeId(deviceNumber));
    }

    /** A tool that keeps modification times makes files that were created after their last change. */
    @Override
    public boolean hasCopiedFiles() throws IOException {
        if (config.s3() != null) {
            return false;
        }
        try (Stream<Path> versions = Files.list(getDirectory().resolve("catalog"))) {
            return FileTimes.readTimes(versions.max(Comparator.naturalOrder()).orElseThrow())
                    .isCopy(FILE_TIME_TOLERANCE);
        }
    }

    private Path getDirectory() {
        return Objects.requireNonNull(config.objectDirectory());
    }
}
