package io.livemirror.workload.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The sizes of the files that the nodes have mapped, each counted once. A pin keeps replaced files only by their mappings,
 * so no directory shows the disk space that it retains.
 */
record MappedFileUsage(long existingBytes, long deletedBytes) {
    /** A line of /proc/PID/maps: the address range, the file offset, the inode and the path. */
    private static final Pattern MAPPING = Pattern.compile("(\\w+)-(\\w+) \\S+ (\\w+) \\S+ (\\d+) +(/.*)");

    /** Sums the files under {@code directory} in the lines of the processes' memory maps. */
    static MappedFileUsage parseMappings(List<String> lines, String directory) {
        Map<String, Long> existingSizes = new HashMap<>();
        Map<String, Long> deletedSizes = new HashMap<>();
        for (String line : lines) {
            Matcher match = MAPPING.matcher(line);
            if (match.matches() && match.group(5).startsWith(directory)) {
                long endOffset = Long.parseLong(match.group(3), 16)
                        + Long.parseLong(match.group(2), 16)
                        - Long.parseLong(match.group(1), 16);
                (line.endsWith(" (deleted)") ? deletedSizes : existingSizes)
                        .merge(match.group(4), endOffset, Math::max);
            }
        }
        return new MappedFileUsage(sumSizes(existingSizes), sumSizes(deletedSizes));
    }

    private static long sumSizes(Map<String, Long> sizes) {
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }
}
