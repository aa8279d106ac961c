package io.livemirror.objectstore;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The location of an S3 object store.
 *
 * @param endpoint the address of an S3-compatible server, or null for AWS
 * @param accessKeyId null to use the AWS SDK's default credential chain
 * @param cacheBytes the bound on local copies of objects
 */
public record S3Settings(
        String bucket,
        String prefix,
        String region,
        @Nullable URI endpoint,
        @Nullable String accessKeyId,
        @Nullable String secretAccessKey,
        long cacheBytes) {
    @Override
    public String toString() {
        return "s3://" + bucket + "/" + prefix;
    }
}
