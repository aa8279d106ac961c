package io.livemirror.core.io;

import io.livemirror.core.thread.FairQueue;
import io.livemirror.core.thread.ResourceShare;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that load ranges ahead of the readers of one {@link IoClass}, for each role in turn. Thread-safe. */
final class ReadAheadQueue {
    private static final int THREAD_COUNT = 48;
    private static final int MAX_WAITING_COUNT = 4096;
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;

    private final IoClass ioClass;
    private final FairQueue<Load> loads = new FairQueue<>(0, ArrayDeque::new);
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("read-ahead-", 1).daemon().factory());

    private record Load(ResourceShare share, ReadableFile file, long start, long end) {}

    ReadAheadQueue(IoClass ioClass) {
        this.ioClass = ioClass;
        executor.allowCoreThreadTimeOut(true);
    }

    /** Does nothing if too many loads wait. */
    void startLoad(ReadableFile file, long start, long end) {
        if (addLoad(new Load(IoClass.getCurrentShare(), file, start, end))) {
            executor.execute(this::runNextLoad);
        }
    }

    private synchronized boolean addLoad(Load load) {
        boolean hasRoom = loads.getSize() < MAX_WAITING_COUNT;
        if (hasRoom) {
            loads.addElement(load.share, load);
        }
        return hasRoom;
    }

    private synchronized Load takeLoad() {
        Load load = Objects.requireNonNull(loads.pollFirst());
        loads.chargeCost(load.share, load.end - load.start);
        return load;
    }

    private void runNextLoad() {
        Load load = takeLoad();
        try {
            ioClass.callAction(load.share, () -> load.file.loadRange(load.start, load.end));
        } catch (IOException _) {
            // A reader that needs the bytes repeats the load, and reports its failure.
        }
    }
}
