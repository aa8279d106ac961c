package io.livemirror.core.libc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
    private static final Path SCHEDULER_FILE = Path.of("/proc/thread-self/sched");

    @Test
    void threadGetsTheSliceAndItsChildrenDoNot() throws Exception {
        assumeTrue(
                Files.exists(SCHEDULER_FILE) && !readField("se.slice").isEmpty(), "the kernel reports no time slice");
        String defaultSlice = readField("se.slice");
        String policy = readField("policy");

        runOnNewThread(() -> {
            TimeSlice.PROCESSING.applyToCurrentThread();

            assertThat(readField("policy")).isEqualTo(policy);
            assertThat(runOnNewThread(() -> readField("se.slice"))).isEqualTo(defaultSlice);
            return assertThat(readField("se.slice")).isEqualTo("500000");
        });
    }

    private static <T> T runOnNewThread(Callable<T> body) throws Exception {
        FutureTask<T> task = new FutureTask<>(body);
        Thread.ofPlatform().start(task);
        return task.get();
    }

    private static String readField(String name) throws IOException {
        return Files.readAllLines(SCHEDULER_FILE).stream()
                .filter(line -> line.startsWith(name + " "))
                .map(line -> line.substring(line.indexOf(':') + 1).strip())
                .findFirst()
                .orElse("");
    }
}
