package io.livemirror.execution.scheduler;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The times of a node's latest tasks. Thread-safe. */
public final class TaskHistory {
    static final long MIN_ELAPSED_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MIN_SCAN_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int MAX_SCAN_COUNT = 2048;
    private static final int MAX_OTHER_COUNT = 512;

    private final Deque<TaskTimes> scans = new ArrayDeque<>();

    /** Dashboards and short queries are so frequent that they would evict the scans. */
    private final Deque<TaskTimes> others = new ArrayDeque<>();

    synchronized void addTask(TaskTimes task) {
        boolean isScan = !task.hasFreshnessLimit() && task.cpuNanos() >= MIN_SCAN_CPU_NANOS;
        Deque<TaskTimes> tasks = isScan ? scans : others;
        tasks.addLast(task);
        if (tasks.size() > (isScan ? MAX_SCAN_COUNT : MAX_OTHER_COUNT)) {
            tasks.removeFirst();
        }
    }

    public synchronized List<TaskTimes> listTasks() {
        return Stream.concat(scans.stream(), others.stream()).toList();
    }
}
