package io.livemirror.storage.object;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskSpace;
import io.livemirror.core.io.ReadableFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * The local files of row copies, which outlive their process: writing them again would read the table. A name is {@code
 * KEY.COLUMN_IDS.RANDOM.copy}. It only selects a candidate, whose page checksums then prove which data file it copies. Thread-safe.
 */
public final class RowCopyFiles {
    private static final Pattern NAME_PATTERN = Pattern.compile("([-\\d]+)\\.(\\d{1,9}(?:_\\d{1,9})*)\\.\\w+\\.copy");
    private static final long ADOPTION_TIMEOUT_MINUTES = 5;
    private static final int MAX_NAME_LENGTH = 255;

    private final SpillDirectory spillDirectory;
    private final Disk disk;
    private final Path directory;
    private final Map<String, EarlierCopy> earlierCopiesByKey = new ConcurrentHashMap<>();
    private volatile boolean keepsFiles;

    /** A file that an earlier process has left. */
    private record EarlierCopy(Path path, List<Integer> columnIds) {}

    /** Deletes all other files in {@code directory}. */
    RowCopyFiles(SpillDirectory spillDirectory, Disk disk, Path directory) throws IOException {
        this.spillDirectory = spillDirectory;
        this.disk = disk;
        this.directory = directory;
        for (Path path : disk.listFiles(directory)) {
            Matcher name = NAME_PATTERN.matcher(String.valueOf(path.getFileName()));
            if (!name.matches()
                    || earlierCopiesByKey.putIfAbsent(
                                    name.group(1),
                                    new EarlierCopy(
                                            path,
                                            Pattern.compile("_")
                                                    .splitAsStream(name.group(2))
                                                    .map(Integer::valueOf)
                                                    .toList()))
                            != null) {
                disk.deleteRecursively(path);
            }
        }
        if (!earlierCopiesByKey.isEmpty()) {
            CompletableFuture.delayedExecutor(ADOPTION_TIMEOUT_MINUTES, TimeUnit.MINUTES)
                    .execute(this::deleteEarlierCopies);
        }
    }

    public ObjectOutput createOutput(String key, List<Integer> columnIds) {
        String name = "%s.%s.%x.copy"
                .formatted(
                        key,
                        columnIds.stream().map(String::valueOf).collect(Collectors.joining("_")),
                        ThreadLocalRandom.current().nextLong());
        return name.length() > MAX_NAME_LENGTH
                ? spillDirectory.createOutput()
                : new ObjectOutput(spillDirectory, disk, DiskSpace.Use.UPLOADS, directory.resolve(name));
    }

    /** Passes the file of {@code key} and its columns to {@code consumer}, which then owns it, if an earlier process has left one. */
    public void adoptFile(String key, BiConsumer<ReadableFile, List<Integer>> consumer) {
        EarlierCopy copy = earlierCopiesByKey.remove(key);
        try {
            if (copy != null) {
                consumer.accept(disk.openTemporaryFile(copy.path), copy.columnIds);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(RowCopyFiles.class).info("Ignoring the row copy of key={}: {}", key, e.toString());
        }
    }

    public void deleteEarlierCopies() {
        earlierCopiesByKey.keySet().forEach(key -> adoptFile(key, (file, _) -> releaseFile(file)));
    }

    /** Makes {@link #releaseFile} do nothing, because the process is about to exit. */
    public void keepFiles() {
        keepsFiles = true;
    }

    /** Closes and deletes {@code file}. */
    public void releaseFile(ReadableFile file) {
        if (!keepsFiles) {
            file.close();
        }
    }
}
