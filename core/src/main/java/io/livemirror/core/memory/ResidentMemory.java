package io.livemirror.core.memory;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The resident memory of a process that no file backs.
 *
 * @param privateBytes everything outside the Java heap
 * @param sharedBytes shared memory, as which ZGC maps its heap
 */
public record ResidentMemory(long privateBytes, long sharedBytes) {
    private static final Path STATUS_FILE = Path.of("/proc/self/status");
    private static final Pattern FIELDS = Pattern.compile("RssAnon:\\s*(\\d+).*?RssShmem:\\s*(\\d+)", Pattern.DOTALL);

    /** Returns that of this process, or null if the operating system does not report it. */
    public static @Nullable ResidentMemory readProcess() {
        try {
            Matcher fields = FIELDS.matcher(Files.readString(STATUS_FILE, StandardCharsets.ISO_8859_1));
            return fields.find()
                    ? new ResidentMemory(Long.parseLong(fields.group(1)) << 10, Long.parseLong(fields.group(2)) << 10)
                    : null;
        } catch (IOException _) {
            return null;
        }
    }
}
