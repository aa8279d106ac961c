package io.livemirror.storage.memory;

import io.livemirror.core.io.PacedCloser;
import io.livemirror.objectstore.PartialMapping;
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
    private final PartialMapping content;
    private final CompletableFuture<Boolean> closeSignal;
    private final CompletableFuture<Void> unmapped;
    private Runnable closeAction = () -> {};

    /** Maps a file into an arena. */
    public interface Mapper {
        MemorySegment mapFile(Arena arena) throws IOException;
    }

    /** Maps an object, whose bytes may be fetched on demand, into an arena. */
    public interface PartialMapper {
        PartialMapping mapObject(Arena arena) throws IOException;
    }

    private Mapping(PartialMapping content, CompletableFuture<Boolean> closeSignal, CompletableFuture<Void> unmapped) {
        MemorySegment confined = content.getSegment();
        segment = NativeMemory.getSegment(confined.address(), confined.byteSize());
        this.content = content;
        this.closeSignal = closeSignal;
        this.unmapped = unmapped;
    }

    public static Mapping create(Mapper mapper) throws IOException {
        return createPartial(arena -> PartialMapping.wrapComplete(mapper.mapFile(arena)));
    }

    public static Mapping createPartial(PartialMapper mapper) throws IOException {
        CompletableFuture<PartialMapping> mapped = new CompletableFuture<>();
        CompletableFuture<Boolean> closeSignal = new CompletableFuture<>();
        Runnable owner = () -> {
            try (Arena arena = Arena.ofConfined()) {
                mapped.complete(mapper.mapObject(arena));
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

    /** Returns what loads the segment's ranges. Its own segment is confined to another thread. */
    public PartialMapping getContent() {
        return content;
    }

    /** Unmaps the file in the background. Reading the segment afterwards is undefined. */
    @Override
    public void close() {
        closeAction.run();
        CLOSER.scheduleClose(() -> {
            closeSignal.complete(true);
            unmapped.join();
        });
    }

    public void setCloseAction(Runnable action) {
        closeAction = action;
    }
}
