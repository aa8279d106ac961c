package io.livemirror.execution.scheduler;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads how long a thread has been runnable without having a core. */
final class RunQueueClock {
    /** Holds the calling thread's CPU time and run queue wait in nanoseconds, and its number of time slices. */
    private static final String STATISTICS_FILE = "/proc/thread-self/schedstat";

    private static final boolean IS_SUPPORTED = Files.exists(Path.of(STATISTICS_FILE));

    private RunQueueClock() {}

    /** Returns the calling platform thread's total wait, or 0 if the OS does not report it. */
    static long readWaitNanos() {
        if (!IS_SUPPORTED) {
            return 0;
        }
        try (InputStream input = new FileInputStream(STATISTICS_FILE)) {
            String text = new String(input.readNBytes(64), StandardCharsets.US_ASCII);
            return Long.parseLong(text, text.indexOf(' ') + 1, text.lastIndexOf(' '), 10);
        } catch (IOException _) {
            return 0;
        }
    }
}
