package io.livemirror.core.libc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.livemirror.core.thread.ThreadBudget;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The order of one of the C library's UTF-8 locales. Thread-safe. */
public final class LibcLocale {
    /** A name with a slash would be a file's path. */
    private static final Pattern VALID_NAME = Pattern.compile("\\w[\\w.@-]{0,100}");

    private static final int LC_COLLATE_MASK = 1 << 3;
    private static final int LEVEL_SEPARATOR = 1;
    /** The keys of glibc have about seven bytes for each Latin letter. */
    private static final int ESTIMATED_KEY_RATIO = 10;

    private static final @Nullable MethodHandle NEW_LOCALE =
            Libc.findLinuxFunction("newlocale", FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS, ADDRESS));
    private static final MethodHandle COMPARE =
            Libc.getFunction("strcoll_l", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS));
    private static final MethodHandle TRANSFORM =
            Libc.getFunction("strxfrm_l", FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS));
    private static final Map<String, LibcLocale> LOCALES = new ConcurrentHashMap<>();

    private final MemorySegment handle;

    private LibcLocale(MemorySegment handle) {
        this.handle = handle;
    }

    /** Returns null if this machine lacks the locale, or if it sorts by code point. */
    public static @Nullable LibcLocale findByName(String name) {
        LibcLocale known = LOCALES.get(name);
        return known != null ? known : LOCALES.computeIfAbsent(name, LibcLocale::loadLocale);
    }

    private static @Nullable LibcLocale loadLocale(String name) {
        if (NEW_LOCALE == null || !VALID_NAME.matcher(name).matches()) {
            return null;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment handle = (MemorySegment)
                    NEW_LOCALE.invokeExact(LC_COLLATE_MASK, arena.allocateFrom(name), MemorySegment.NULL);
            LibcLocale locale = new LibcLocale(handle);
            // musl accepts every name, and compares bytes.
            return handle.address() == 0 || locale.sortsByCodePoint() ? null : locale;
        } catch (Throwable e) {
            throw new IllegalStateException("newlocale failed for name=" + name, e);
        }
    }

    private boolean sortsByCodePoint() {
        return compareTexts(new byte[] {'Z'}, new byte[] {'a'}) < 0
                && compareTexts("\u3042".getBytes(UTF_8), "\uff61".getBytes(UTF_8)) < 0;
    }

    /** Returns 0 also for different texts that the locale does not distinguish. */
    public int compareTexts(byte[] left, byte[] right) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment texts = arena.allocate((long) left.length + right.length + 2);
            MemorySegment.copy(left, 0, texts, JAVA_BYTE, 0, left.length);
            MemorySegment.copy(right, 0, texts, JAVA_BYTE, left.length + 1L, right.length);
            return (int) COMPARE.invokeExact(texts, texts.asSlice(left.length + 1L), handle);
        } catch (Throwable e) {
            throw new IllegalStateException("strcoll_l failed", e);
        }
    }

    /**
     * Returns the first level of the text's sort key, which ends with its only zero byte. Only {@link #compareTexts} orders texts that
     * share it, because glibc's strcoll and strxfrm disagree on the later levels.
     */
    public byte[] computePrimaryKey(byte[] text) {
        for (long capacity = ESTIMATED_KEY_RATIO * (text.length + 1L); ; ) {
            ThreadBudget.reserveForVector(capacity, 3);
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment buffer = arena.allocate(capacity + text.length + 1);
                MemorySegment.copy(text, 0, buffer, JAVA_BYTE, capacity, text.length);
                long length = transformText(buffer, buffer.asSlice(capacity), capacity) + 1;
                if (length <= capacity) {
                    long end = 0;
                    while (Byte.toUnsignedInt(buffer.get(JAVA_BYTE, end)) > LEVEL_SEPARATOR) {
                        end++;
                    }
                    buffer.set(JAVA_BYTE, end, (byte) 0);
                    return buffer.asSlice(0, end + 1).toArray(JAVA_BYTE);
                }
                capacity = length;
            }
        }
    }

    private long transformText(MemorySegment key, MemorySegment text, long capacity) {
        try {
            return (long) TRANSFORM.invokeExact(key, text, capacity, handle);
        } catch (Throwable e) {
            throw new IllegalStateException("strxfrm_l failed", e);
        }
    }
}
