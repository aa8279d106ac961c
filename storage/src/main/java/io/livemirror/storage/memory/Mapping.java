package io.livemirror.storage.memory;

import io.livemirror.core.io.PacedCloser;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A file mapping that any thread may read until it is closed.
 *
 * <p>Closing a shared arena deoptimizes every thread that is accessing any segment, and a node unmaps about a hundred
 * files a second. A mapping therefore lives in a confined arena, whose owner is a parked virtual thread.
 */
public final class Mapping implements AutoCloseable {
    /** The end of a long scan releases thousands of deleted files at once. */
    private static final PacedCloser CLOSER = new PacedCloser("file-unmapping", 16_384);

    private final MemorySegment segment;
    private final CompletableFuture<Boolean> closeSignal;
    private final CompletableFuture<Void> unmapped;

    /** Maps a file into an arena. */
    public interface Mapper {
        MemorySegment mapFile(Arena arena) throws IOException;
    }

    private Mapping(MemorySegment segment, CompletableFuture<Boolean> closeSignal, CompletableFuture<Void> unmapped) {
        this.segment = segment;
        this.closeSignal = closeSignal;
        this.unmapped = unmapped;
    }

    public static Mapping create(Mapper mapper) throws IOException {
        CompletableFuture<MemorySegment> mapped = new CompletableFuture<>();
        CompletableFuture<Boolean> closeSignal = new CompletableFuture<>();
        Runnable owner = () -> {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment confined = mapper.mapFile(arena);
                mapped.complete(NativeMemory.getSegment(confined.address(), confined.byteSize()));
                closeSignal.join();
            } catch (Throwable e) {
                mapped.completeExceptionally(e);
            }
        };
        CompletableFuture<Void> unmapped = CompletableFuture.runAsync(owner, Thread::startVirtualThread);
        try {
            return new Mapping(mapped.join(), closeSignal, unmapped);
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw e;
        }
    }

    public MemorySegment getSegment() {
        return segment;
    }

    /** Unmaps the file in the background. Reading the segment afterwards is undefined. */
    @Override
    public void close() {
        CLOSER.scheduleClose(() -> {
            closeSignal.complete(true);
            unmapped.join();
        });
    }
}
