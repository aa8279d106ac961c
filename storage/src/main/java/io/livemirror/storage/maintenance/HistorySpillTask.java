package io.livemirror.storage.maintenance;

import io.livemirror.storage.history.HistoryChunk;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.snapshot.RetiredParts.RetiredGroup;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * Moves all of a source's history from the heap to one local file, which is needed while the horizon stands still.
 * Readers can use a chunk at any time, so the file is unmapped by the garbage collector.
 */
public final class HistorySpillTask implements Task {
    private final SourceContext context;
    private final List<HistoryChunk> chunks = new ArrayList<>();
    private MemorySegment spilled = MemorySegment.NULL;

    public HistorySpillTask(SourceContext context, List<TableStore> tables) {
        this.context = context;
        for (TableStore table : tables) {
            table.getTimeline().collectHeapChunks(chunks);
            table.getGroups().forEach(group -> group.getChain().collectHeapChunks(chunks));
        }
        for (RetiredGroup retired : context.snapshots().getRetiredParts().listGroups()) {
            retired.group().getChain().collectHeapChunks(chunks);
        }
    }

    @Override
    public void prepare() throws IOException {
        try (ObjectOutput output = context.objects().createOutput()) {
            for (HistoryChunk chunk : chunks) {
                output.writeSegment(chunk.getContent());
            }
            spilled = output.mapLocally(Arena.ofAuto());
        }
    }

    @Override
    public void install() {
        long offset = 0;
        for (HistoryChunk chunk : chunks) {
            long size = chunk.getContent().byteSize();
            chunk.moveTo(spilled.asSlice(offset, size));
            offset += size;
        }
    }
}
