package io.livemirror.core.memory;

import io.livemirror.core.libc.VirtualMemory;
import java.lang.foreign.MemorySegment;
import org.agrona.UnsafeApi;

/**
 * Unchecked access to native memory by address. Its owners track lifetimes themselves, because closing a shared arena
 * interrupts and deoptimizes every thread that is inside a scan kernel.
 */
public final class NativeMemory {
    /** The unit of file layouts and direct reads. The kernel's memory pages can be larger. */
    public static final int IO_PAGE_BYTES = 4096;

    public static final int HUGE_PAGE_BYTES = 2 << 20;

    /** A multiple of the kernel's page size. Its minimum makes x86 and ARM64 kernels release the same ranges. */
    private static final long RELEASE_UNIT_BYTES = Math.max(64 << 10, UnsafeApi.pageSize());

    private static final int MADV_DONTNEED = 4;
    private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    /** Hints to the Linux kernel. Other systems ignore them. */
    public enum Advice {
        HUGE_PAGES(14),
        /** Takes the page faults in the system call. In Java code they would delay every safepoint. */
        POPULATE_WRITE(23),
        /** Copies the range into huge pages before it returns. Linux 6.1 or later. */
        COLLAPSE(25);

        private final int code;

        Advice(int code) {
            this.code = code;
        }
    }

    private NativeMemory() {}

    /** Returns the address of uninitialized memory, which the caller passes to {@link #freeBytes}. */
    public static long allocateBytes(long byteCount) {
        return UnsafeApi.allocateMemory(byteCount);
    }

    public static void freeBytes(long address) {
        UnsafeApi.freeMemory(address);
    }

    public static MemorySegment getSegment(long address, long byteCount) {
        return ADDRESS_SPACE.asSlice(address, byteCount);
    }

    /** Reads a value at any alignment. Every supported processor is little-endian, as the stored formats are. */
    public static long getLong(long address) {
        return UnsafeApi.getLong(address);
    }

    public static int getInt(long address) {
        return UnsafeApi.getInt(address);
    }

    public static short getShort(long address) {
        return UnsafeApi.getShort(address);
    }

    public static byte getByte(long address) {
        return UnsafeApi.getByte(address);
    }

    public static void putLong(long address, long value) {
        UnsafeApi.putLong(address, value);
    }

    public static void putByte(long address, byte value) {
        UnsafeApi.putByte(address, value);
    }

    /** The ranges may overlap. */
    public static void copyBytes(long sourceAddress, long targetAddress, long byteCount) {
        UnsafeApi.copyMemory(sourceAddress, targetAddress, byteCount);
    }

    /** Applies {@code advice} to the pages that contain the range. The kernel may refuse it, which is harmless. */
    public static void adviseRange(long address, long byteCount, Advice advice) {
        long pageAddress = address & -UnsafeApi.pageSize();
        VirtualMemory.adviseRange(pageAddress, address + byteCount - pageAddress, advice.code);
    }

    /** Frees the anonymous pages that lie wholly inside the range, which then read as zeros. No other byte changes. */
    public static void releasePages(long address, long byteCount) {
        long start = (address + RELEASE_UNIT_BYTES - 1) & -RELEASE_UNIT_BYTES;
        long end = (address + byteCount) & -RELEASE_UNIT_BYTES;
        if (start < end) {
            VirtualMemory.adviseRange(start, end - start, MADV_DONTNEED);
        }
    }
}
