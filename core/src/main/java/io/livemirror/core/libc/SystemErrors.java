package io.livemirror.core.libc;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.util.List;
import org.agrona.UnsafeApi;

/** Classifies the JDK's I/O errors. They have no error number, only the C library's text for it in the process's language. */
public final class SystemErrors {
    private static final int ENOSPC = 28;
    private static final int EDQUOT = "Linux".equals(System.getProperty("os.name")) ? 122 : 69;
    private static final MethodHandle STRERROR = Libc.getFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));

    private SystemErrors() {}

    /** Returns whether the file system or the user's quota has no free blocks or inodes. */
    public static boolean isOutOfSpace(IOException failure) {
        String message = String.valueOf(failure.getMessage());
        return listOutOfSpaceMessages().stream().anyMatch(message::contains);
    }

    public static List<String> listOutOfSpaceMessages() {
        return List.of(describeError(ENOSPC), describeError(EDQUOT));
    }

    private static String describeError(int errorNumber) {
        long textAddress = FileCalls.runCall(() -> ((MemorySegment) STRERROR.invokeExact(errorNumber)).address());
        // MemorySegment.getString supports only some charsets.
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (long address = textAddress; UnsafeApi.getByte(address) != 0; address++) {
            bytes.write(UnsafeApi.getByte(address));
        }
        return bytes.toString(Charset.forName(System.getProperty("native.encoding")));
    }
}
