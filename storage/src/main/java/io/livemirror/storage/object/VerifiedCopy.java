package io.livemirror.storage.object;

import java.lang.foreign.MemorySegment;

/** The parts of an open object that were valid when they were read into memory. */
public interface VerifiedCopy {
    /** Overwrites {@code target}, which has the stored bytes from {@code position}, with those parts. */
    void copyVerifiedBytes(long position, MemorySegment target);
}
