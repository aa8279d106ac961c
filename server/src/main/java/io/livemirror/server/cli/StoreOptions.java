package io.livemirror.server.cli;

import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.core.io.Disk;
import io.livemirror.objectstore.DirectoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.objectstore.S3ObjectStore;
import io.livemirror.objectstore.S3Settings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Opens the stores that a command names. S3 credentials come from the AWS SDK's default chain. */
final class StoreOptions implements AutoCloseable {
    private static final String S3_SCHEME = "s3://";
    private static final long CACHE_BYTES = 1L << 40;

    @Option(
            names = "--s3-region",
            paramLabel = "REGION",
            defaultValue = "${env:AWS_REGION:-${env:AWS_DEFAULT_REGION}}",
            description = "The region of an S3 store; by default AWS_REGION.")
    private @Nullable String region;

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            defaultValue = "${env:AWS_ENDPOINT_URL_S3:-${env:AWS_ENDPOINT_URL}}",
            description = "The address of an S3-compatible server; by default AWS_ENDPOINT_URL.")
    private @Nullable URI endpoint;

    private final List<ObjectStore> stores = new ArrayList<>();
    private final List<Path> cacheDirectories = new ArrayList<>();

    /** Opens {@code location}, the value of {@code optionName}, until these options are closed. */
    ObjectStore openStore(String optionName, String location, boolean mustExist) throws IOException {
        if (location.startsWith(S3_SCHEME) && location.length() > S3_SCHEME.length()) {
            stores.add(openBucket(location));
        } else if (location.isBlank() || location.contains("://")) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s \"%s\" is neither a directory nor s3://BUCKET/PREFIX".formatted(optionName, location));
        } else {
            stores.add(DirectoryObjectStore.openSharedDirectory(
                    mustExist ? Path.of(location).toRealPath() : Path.of(location)));
        }
        return stores.getLast();
    }

    @Override
    public void close() throws IOException {
        stores.forEach(ObjectStore::close);
        for (Path directory : cacheDirectories) {
            Disk.LOCAL.deleteRecursively(directory);
        }
    }

    private ObjectStore openBucket(String location) throws IOException {
        if (region == null) {
            throw new LivemirrorException(
                    SqlState.INVALID_PARAMETER_VALUE, location + " needs --s3-region or AWS_REGION");
        }
        String[] bucketAndPrefix = location.substring(S3_SCHEME.length()).split("/", 2);
        String prefix = bucketAndPrefix.length == 2 ? bucketAndPrefix[1] : "";
        cacheDirectories.add(Files.createTempDirectory("livemirror-cache"));
        return new S3ObjectStore(
                new S3Settings(bucketAndPrefix[0], prefix, region, endpoint, null, null, CACHE_BYTES),
                cacheDirectories.getLast());
    }
}
