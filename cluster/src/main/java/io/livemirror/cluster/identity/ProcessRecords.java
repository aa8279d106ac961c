package io.livemirror.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Proves that a node's last process has ended. Either that process has recorded its stop, or it ran in this process's own
 * process table, and is no longer in it.
 */
record ProcessRecords(ObjectStore objectStore, int nodeId) {
    private static final String HEADER = "format_version=3";
    private static final Pattern RECORD =
            Pattern.compile(HEADER + "\n(?<diskId>.+)\n(?<tableId>.*)\n(?<pid>\\d+)\n(?<startId>.+)");
    private static final Path PROC = Path.of("/proc");

    /** Records that this process runs on {@code diskId}, and returns the argument for {@link #recordStop}. */
    String recordStart(String diskId) throws IOException {
        return recordStart(diskId, readProcessTableId(), ProcessHandle.current().pid());
    }

    String recordStart(String diskId, String processTableId, long pid) throws IOException {
        String content = String.join(
                "\n",
                HEADER,
                diskId,
                processTableId,
                String.valueOf(pid),
                UUID.randomUUID().toString());
        writeRecord("process", content);
        return content;
    }

    /** The record names one start, so a write that is delayed beyond the next start proves nothing. */
    void recordStop(String startRecord) throws IOException {
        writeRecord("stop", startRecord);
    }

    boolean hasProcessEnded(String diskId) throws IOException {
        String content = readRecord("process");
        Matcher fields = RECORD.matcher(content);
        if (!fields.matches() || !fields.group("diskId").equals(diskId)) {
            return false;
        }
        String tableId = fields.group("tableId");
        return content.equals(readRecord("stop"))
                || (!tableId.isEmpty() && tableId.equals(readProcessTableId()) && hasExited(fields.group("pid")));
    }

    /** Returns the boot, the PID namespace and the user, since /proc can hide other users' processes; or "" if unknown. */
    static String readProcessTableId() {
        try {
            Path self = PROC.resolve("self");
            // Otherwise /proc was mounted for another PID namespace.
            return Files.readSymbolicLink(self)
                            .toString()
                            .equals(String.valueOf(ProcessHandle.current().pid()))
                    ? "%s %s %s"
                            .formatted(
                                    Files.readString(PROC.resolve("sys/kernel/random/boot_id"))
                                            .strip(),
                                    Files.readSymbolicLink(self.resolve("ns/pid")),
                                    Files.getAttribute(self, "unix:uid"))
                    : "";
        } catch (IOException _) {
            return "";
        }
    }

    /** A reused {@code pid} counts as running, which is safe. */
    private static boolean hasExited(String pid) {
        try {
            return Files.readString(PROC.resolve(pid, "status")).contains("\nState:\tZ");
        } catch (IOException e) {
            return e instanceof NoSuchFileException;
        }
    }

    private void writeRecord(String kind, String content) throws IOException {
        // Unlike put, these work on a disk that is nearly full.
        objectStore.delete(formatKey(kind));
        objectStore.putIfAbsent(formatKey(kind), MemorySegment.ofArray(content.getBytes(UTF_8)));
    }

    private String readRecord(String kind) throws IOException {
        try {
            return new String(objectStore.get(formatKey(kind)), UTF_8);
        } catch (NoSuchFileException _) {
            return "";
        }
    }

    private String formatKey(String kind) {
        return "probes/" + kind + "-" + nodeId;
    }
}
