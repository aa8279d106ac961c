package io.livemirror.server.ingest;

import io.livemirror.catalog.CatalogService;
import io.livemirror.cluster.source.host.SourceHost;
import io.livemirror.core.memory.HeapShare;
import io.livemirror.execution.scheduler.IdleCores;
import io.livemirror.protocol.ingest.IngestCodec;
import io.livemirror.protocol.transport.EventLoops;
import io.livemirror.protocol.transport.Listeners;
import io.livemirror.server.security.Authenticator;
import io.livemirror.session.SqlService;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Listens for ingest clients. Its threads also validate their batches. */
public final class IngestServer implements AutoCloseable {
    private final EventLoopGroup eventLoops;
    private final BatchPeriod batchPeriod = new BatchPeriod();
    private final IdleCores idleCores = new IdleCores();
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("idle-core-sampler").daemon().factory());
    private long sampleNanos = System.nanoTime();

    public IngestServer(
            InetSocketAddress address,
            @Nullable SslContext tls,
            int threadCount,
            CatalogService catalogs,
            Authenticator authenticator,
            SqlService sql,
            SourceHost host)
            throws IOException {
        eventLoops = EventLoops.createForNode("ingest", threadCount);
        FrameMemory frameMemory = new FrameMemory(HeapShare.INGEST.getBytes() / 2);
        Listeners.listen(eventLoops, address, tls, socket -> {
            IngestCodec codec = IngestCodec.createForServer();
            FrameGate gate = new FrameGate(socket, frameMemory);
            socket.pipeline()
                    .addLast(
                            gate,
                            codec,
                            new IngestConnection(socket, gate, codec, catalogs, authenticator, sql, host, batchPeriod));
        });
        var _ = sampler.scheduleWithFixedDelay(
                this::sampleIdleCores, 0, BatchPeriod.SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        sampler.close();
        EventLoops.stop(eventLoops);
    }

    private void sampleIdleCores() {
        long elapsedNanos = Math.max(1, System.nanoTime() - sampleNanos);
        sampleNanos += elapsedNanos;
        batchPeriod.addSample(idleCores.measureIdleCores(elapsedNanos) / idleCores.getCoreCount());
    }
}
