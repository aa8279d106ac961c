package io.livemirror.cluster.source.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The blocking threads of one process. Only the scheduler or one thread runs at any time, so a seed determines their order. */
final class SimulatedThreads {
    private final Scheduler scheduler;
    private final Set<Coroutine> coroutines = new LinkedHashSet<>();
    private final List<Runnable> pausedEvents = new ArrayList<>();
    private Coroutine current;
    private boolean isPaused;
    private boolean hasEnded;

    /** Unwinds the stack of a killed process's thread. */
    private static final class ProcessKilledError extends Error {
        private static final long serialVersionUID = 1;
    }

    SimulatedThreads(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    boolean isResponsive() {
        return !isPaused && !hasEnded;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Runs {@code event} now, after a pause ends, or never if the process has ended. It must not block. */
    void runEvent(Runnable event) {
        if (isResponsive()) {
            event.run();
        } else if (!hasEnded) {
            pausedEvents.add(event);
        }
    }

    void scheduleEvent(long delayNanos, Runnable event) {
        scheduler.schedule(delayNanos, () -> runEvent(event));
    }

    void startThread(Runnable task) {
        scheduleEvent(scheduler.random.nextLong(Scheduler.MILLISECOND), () -> new Coroutine().startThread(task));
    }

    /** Blocks the calling thread, which releases {@code monitor} meanwhile. */
    void suspendThread(Object monitor, long nanos) {
        if (!hasEnded) {
            current.suspendThread(monitor, nanos);
        }
        if (hasEnded) {
            throw new ProcessKilledError();
        }
    }

    void pauseProcess() {
        isPaused = true;
    }

    void resumeProcess() {
        isPaused = false;
        pausedEvents.forEach(event -> scheduleEvent(0, event));
        pausedEvents.clear();
    }

    void killProcess() {
        hasEnded = true;
        List.copyOf(coroutines).forEach(Coroutine::resumeThread);
    }

    ScheduledExecutorService createExecutor(int threadCount) {
        return new ScheduledThreadPoolExecutor(0) {
            private final Queue<Runnable> tasks = new ArrayDeque<>();
            private int runningCount;

            @Override
            public void execute(Runnable task) {
                tasks.add(task);
                if (runningCount < threadCount) {
                    runningCount++;
                    startThread(() -> {
                        while (!tasks.isEmpty()) {
                            tasks.remove().run();
                        }
                        runningCount--;
                    });
                }
            }

            @Override
            public ScheduledFuture<?> scheduleWithFixedDelay(
                    Runnable task, long initialDelay, long delay, TimeUnit unit) {
                scheduleEvent(
                        unit.toNanos(initialDelay),
                        () -> execute(() -> {
                            task.run();
                            var _ = scheduleWithFixedDelay(task, delay, delay, unit);
                        }));
                return null;
            }
        };
    }

    private final class Coroutine {
        private final Semaphore yielded = new Semaphore(0);
        private Object monitor;
        private boolean isResumed;
        private Throwable failure;

        void startThread(Runnable task) {
            coroutines.add(this);
            current = this;
            Thread.startVirtualThread(() -> {
                try {
                    task.run();
                } catch (ProcessKilledError _) {
                    // The thread ends with its process.
                } catch (RuntimeException | Error e) {
                    failure = e;
                } finally {
                    coroutines.remove(this);
                    yielded.release();
                }
            });
            waitUntilYielded();
        }

        void suspendThread(Object newMonitor, long nanos) {
            monitor = newMonitor;
            scheduleEvent(Math.max(nanos, Scheduler.MILLISECOND), this::resumeThread);
            synchronized (newMonitor) {
                isResumed = false;
                yielded.release();
                try {
                    while (!isResumed) {
                        newMonitor.wait();
                    }
                } catch (InterruptedException e) {
                    throw new AssertionError(e);
                }
            }
        }

        void resumeThread() {
            current = this;
            Object notified = monitor;
            synchronized (notified) {
                isResumed = true;
                notified.notifyAll();
            }
            waitUntilYielded();
        }

        private void waitUntilYielded() {
            yielded.acquireUninterruptibly();
            if (failure != null) {
                throw new AssertionError(failure.getMessage(), failure);
            }
        }
    }
}
