package io.livemirror.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class RequestDeduplicatorTest {
    private final RequestDeduplicator deduplicator = new RequestDeduplicator(Duration.ofMillis(1), Duration.ofHours(1));
    private int executionCount;

    @Test
    void duplicateGetsTheFirstResponseOrLearnsThatItIsRunning() throws IOException {
        String id = issueId(deduplicator);
        HttpResponse first = deduplicator.executeOnce(id, "/path", "ana", new byte[0], () -> false, _ -> {
            assertThat(sendRequest(id, "ana", 200, 1).status()).isEqualTo(202);
            return HttpResponse.createError(400, "refused");
        });
        assertThat(sendRequest(id, "ana", 200, 1)).isSameAs(first);
        assertThat(executionCount).isZero();
    }

    @Test
    void disconnectedRequestIsAbandonedOnlyAfterTheReconnectTimeout() throws IOException {
        RequestDeduplicator withoutTimeout = new RequestDeduplicator(Duration.ZERO, Duration.ZERO);
        assertThat(checkAbandoned(withoutTimeout, true)).isTrue();
        assertThat(checkAbandoned(withoutTimeout, false)).isFalse();
        assertThat(checkAbandoned(deduplicator, true)).isFalse();
    }

    private static boolean checkAbandoned(RequestDeduplicator issuer, boolean isDisconnected) throws IOException {
        return issuer.executeOnce(issueId(issuer), "/path", "ana", new byte[0], () -> isDisconnected, isAbandoned -> {
                            LockSupport.parkNanos(1_000_000);
                            return HttpResponse.createError(isAbandoned.getAsBoolean() ? 400 : 200, "");
                        })
                        .status()
                == 400;
    }

    @Test
    void otherCredentialsDoNotGetTheResponse() throws IOException {
        String id = issueId(deduplicator);
        assertThat(sendRequest(id, "ana", 200, 1).status()).isEqualTo(200);
        assertThat(sendRequest(id, "bob", 403, 1).status()).isEqualTo(403);
    }

    @Test
    void largeResponseIsNotRetainedAndNotRepeated() throws IOException {
        String id = issueId(deduplicator);
        assertThat(sendRequest(id, "ana", 200, RequestDeduplicator.MAX_RETAINED_BODY_BYTES + 1)
                        .status())
                .isEqualTo(200);
        assertThat(sendRequest(id, "ana", 200, 1).status()).isEqualTo(409);
        assertThat(executionCount).isEqualTo(1);
    }

    @Test
    void evictedForeignAndMalformedIdsAreRefused() throws IOException {
        String evictedId = issueId(deduplicator);
        sendRequest(evictedId, "ana", 200, 1);
        for (int index = 0; index < RequestDeduplicator.MAX_RECORD_COUNT; index++) {
            sendRequest(issueId(deduplicator), "nobody", 401, 1);
        }
        assertThat(sendRequest(evictedId, "ana", 200, 1).status()).isEqualTo(200);
        for (int index = 0; index < RequestDeduplicator.MAX_RECORD_COUNT; index++) {
            sendRequest(issueId(deduplicator), "ana", 200, 1);
        }
        executionCount = 0;
        assertThat(sendRequest(evictedId, "ana", 200, 1).status()).isEqualTo(421);
        assertThat(sendRequest(issueId(new RequestDeduplicator(Duration.ZERO, Duration.ZERO)), "ana", 200, 1)
                        .status())
                .isEqualTo(421);
        assertThat(sendRequest("mine", "ana", 200, 1).status()).isEqualTo(400);
        assertThat(executionCount).isZero();
    }

    private static String issueId(RequestDeduplicator issuer) throws IOException {
        return HttpResponse.JSON
                .readTree(issuer.issueId().body())
                .path("request_id")
                .asText();
    }

    private HttpResponse sendRequest(String id, String authorization, int status, int bodyLength) throws IOException {
        return deduplicator.executeOnce(id, "/path", authorization, new byte[0], () -> false, _ -> {
            executionCount++;
            return new HttpResponse(status, "text/plain", new byte[bodyLength]);
        });
    }
}
