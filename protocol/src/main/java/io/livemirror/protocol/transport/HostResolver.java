package io.livemirror.protocol.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Resolves host names on its own threads, because Netty's default resolver blocks the event loop. While a lookup is slow or
 * fails, connections use the name's previous address. Thread-safe.
 */
public final class HostResolver extends AddressResolverGroup<InetSocketAddress> {
    static final HostResolver SYSTEM = new HostResolver(InetAddress::getByName);

    private static final long REFRESH_TIMEOUT_MILLIS = 100;
    private static final String CACHE_TTL_PROPERTY = "networkaddress.cache.ttl";

    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("name-lookup-", 1).daemon().factory());
    private final Map<String, CompletableFuture<InetAddress>> runningLookups = new ConcurrentHashMap<>();
    private final Map<String, InetAddress> previousAddresses = new ConcurrentHashMap<>();
    private final NameService nameService;

    /** A blocking lookup. */
    interface NameService {
        InetAddress findAddress(String host) throws UnknownHostException;
    }

    HostResolver(NameService nameService) {
        this.nameService = nameService;
    }

    /**
     * Makes the JDK cache addresses and failed lookups for 1 s instead of 30 and 10 s, unless its cache is configured. It has no
     * effect after the process's first lookup.
     */
    public static void limitJdkCache() {
        if (Security.getProperty(CACHE_TTL_PROPERTY) == null && System.getProperty("sun.net.inetaddr.ttl") == null) {
            Security.setProperty(CACHE_TTL_PROPERTY, "1");
            Security.setProperty("networkaddress.cache.negative.ttl", "1");
        }
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor eventLoop) {
        return new InetNameResolver(eventLoop) {
            @Override
            protected void doResolve(String host, Promise<InetAddress> promise) {
                completePromise(host, promise, address -> address);
            }

            @Override
            protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
                completePromise(host, promise, List::of);
            }
        }.asAddressResolver();
    }

    CompletableFuture<InetAddress> resolveHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return CompletableFuture.completedFuture(literal);
        }
        CompletableFuture<InetAddress> lookup = new CompletableFuture<>();
        CompletableFuture<InetAddress> running = runningLookups.putIfAbsent(host, lookup);
        if (running != null) {
            return running;
        }
        InetAddress previous = previousAddresses.get(host);
        if (previous != null) {
            var _ = lookup.completeOnTimeout(previous, REFRESH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
        executor.execute(() -> runLookup(host, lookup));
        return lookup;
    }

    private void runLookup(String host, CompletableFuture<InetAddress> lookup) {
        Exception failure = null;
        try {
            previousAddresses.put(host, nameService.findAddress(host));
        } catch (UnknownHostException | RuntimeException e) {
            failure = e;
        }
        runningLookups.remove(host, lookup);
        InetAddress address = previousAddresses.get(host);
        if (address != null) {
            lookup.complete(address);
        } else {
            lookup.completeExceptionally(failure);
        }
    }

    private <T> void completePromise(String host, Promise<T> promise, Function<InetAddress, T> conversion) {
        var _ = resolveHost(host)
                .handle((address, error) ->
                        error == null ? promise.trySuccess(conversion.apply(address)) : promise.tryFailure(error));
    }
}
