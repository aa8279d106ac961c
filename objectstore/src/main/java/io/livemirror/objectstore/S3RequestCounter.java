package io.livemirror.objectstore;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;

/** Counts the requests that this process sends to S3, retries included. */
public final class S3RequestCounter implements ExecutionInterceptor {
    private static final Map<String, Long> COUNTS_BY_METHOD = new ConcurrentHashMap<>();

    /** The keys are HTTP methods and {@code LIST}, which S3 prices apart from {@code GET}. */
    public static Map<String, Long> getCountsByMethod() {
        return Map.copyOf(COUNTS_BY_METHOD);
    }

    @Override
    public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
        SdkHttpRequest request = context.httpRequest();
        boolean isListing = request.firstMatchingRawQueryParameter("list-type").isPresent();
        COUNTS_BY_METHOD.merge(isListing ? "LIST" : request.method().name(), 1L, Long::sum);
    }
}
