package io.livemirror.query;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Detects a stalled disk by timing a small synced write, which works on an idle node too. Only the query timer calls it. */
final class DiskProbe {
    static final String FILE_NAME = "disk-probe";
    private static final int TIMEOUT_TICKS = 2 * QueryService.TICKS_PER_SECOND;

    private final Path directory;
    private @Nullable Thread writer;
    private int ageTickCount = TIMEOUT_TICKS;

    DiskProbe(Path directory) {
        this.directory = directory;
    }

    /** Returns whether the last write has timed out and is still running. Starts the next one only if {@code isNeeded}. */
    boolean onTick(boolean isNeeded) {
        if (ageTickCount < TIMEOUT_TICKS) {
            ageTickCount++;
            return false;
        }
        if (writer != null && writer.isAlive()) {
            return true;
        }
        if (isNeeded) {
            writer = Thread.ofPlatform().name("disk-probe").daemon().start(this::writeFile);
            ageTickCount = 0;
        }
        return false;
    }

    private void writeFile() {
        try (FileChannel channel = FileChannel.open(
                Files.createDirectories(directory).resolve(FILE_NAME),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            channel.write(ByteBuffer.allocate(1));
            channel.force(false);
        } catch (IOException _) {
            // A disk that returns errors blocks no fragment.
        }
    }
}
