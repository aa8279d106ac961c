package io.livemirror.cluster.source.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.livemirror.cluster.source.entry.SteadyClock;
import io.livemirror.cluster.source.replay.ReplayEnvironment;
import io.livemirror.core.io.Disk;
import io.livemirror.core.time.Clock;
import io.livemirror.objectstore.MemoryObjectStore;
import io.livemirror.objectstore.ObjectStore;
import io.livemirror.storage.StorageConfiguration;
import io.livemirror.storage.StorageEngine;
import io.livemirror.storage.engine.LocalStorageEngine;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreProbeTest implements Clock {
    private long nowNanos;
    private StoreProbe probe;
    private boolean hasDetectedStall;

    @ParameterizedTest
    @CsvSource({"list, 2, false", "list, 4, true", "put, 9, false", "put, 11, true"})
    void slowRequestIsAStall(String methodName, int seconds, boolean isStall, @TempDir Path directory)
            throws IOException {
        MemoryObjectStore objects = new MemoryObjectStore();
        ObjectStore slowObjects = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals(methodName)) {
                        nowNanos += TimeUnit.SECONDS.toNanos(seconds);
                        hasDetectedStall |= probe.detectStall();
                    }
                    return method.invoke(objects, arguments);
                });
        Executor direct = Runnable::run;
        try (StorageEngine storage = new LocalStorageEngine(
                StorageConfiguration.createDefault(directory, 1 << 20), Disk.LOCAL, slowObjects, this, direct)) {
            probe = new StoreProbe(new ReplayEnvironment(
                    storage, new SteadyClock(this), null, direct, null, null, direct, direct, null, null, null, null));

            assertThat(probe.detectStall()).isFalse();
        }
        assertThat(hasDetectedStall).isEqualTo(isStall);
    }

    @Override
    public long getWallMicros() {
        return 0;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }
}
