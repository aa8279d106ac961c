package io.livemirror.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostResolverTest {
    private static final String HOST = "node1.mirror.test";

    /** A lookup blocks until it can take its result from here. An empty string fails it. */
    private final BlockingQueue<String> results = new LinkedBlockingQueue<>();

    private final AtomicInteger lookupCount = new AtomicInteger();
    private final HostResolver resolver = new HostResolver(this::takeResult);

    @Test
    void slowLookupBlocksNoCallerAndIsShared() throws Exception {
        CompletableFuture<InetAddress> first = resolver.resolveHost(HOST);
        CompletableFuture<InetAddress> second = resolver.resolveHost(HOST);
        assertThat(first).isNotDone();
        assertThat(resolver.resolveHost("127.0.0.9")).isDone();
        results.add("127.0.0.1");
        assertThat(second.get()).isEqualTo(first.get()).isEqualTo(InetAddress.ofLiteral("127.0.0.1"));
        assertThat(lookupCount).hasValue(1);
    }

    @Test
    void previousAddressIsUsedUntilALookupSucceeds() throws Exception {
        results.add("");
        assertThatThrownBy(this::resolveAddress).hasCauseInstanceOf(UnknownHostException.class);
        results.add("127.0.0.1");
        assertThat(resolveAddress()).isEqualTo("127.0.0.1");
        results.add("");
        assertThat(resolveAddress()).as("after a failed lookup").isEqualTo("127.0.0.1");
        assertThat(resolveAddress()).as("during a slow lookup").isEqualTo("127.0.0.1");
        results.add("127.0.0.2");
        while (!resolveAddress().equals("127.0.0.2")) {
            Thread.sleep(1);
        }
    }

    private String resolveAddress() throws Exception {
        return resolver.resolveHost(HOST).get().getHostAddress();
    }

    private InetAddress takeResult(String host) throws UnknownHostException {
        lookupCount.incrementAndGet();
        try {
            String result = results.take();
            if (result.isEmpty()) {
                throw new UnknownHostException(host);
            }
            return InetAddress.ofLiteral(result);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
