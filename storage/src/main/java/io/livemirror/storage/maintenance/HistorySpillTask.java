package io.livemirror.storage.maintenance;

import io.livemirror.storage.history.HistoryChunk;
import io.livemirror.storage.history.HistoryFile;
import io.livemirror.storage.object.ObjectOutput;
import io.livemirror.storage.snapshot.RetiredParts.RetiredGroup;
import io.livemirror.storage.table.SourceContext;
import io.livemirror.storage.table.TableStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Moves a source's history from the heap to one local file, which is needed while the horizon stands still. */
public final class HistorySpillTask implements Task {
    private final SourceContext context;
    private final List<HistoryChunk> chunks = new ArrayList<>();
    private List<HistoryFile.Range> ranges = List.of();

    /** Spills only the deletion logs below the horizon, if those exceed a quarter of {@code heapBytes}. */
    public HistorySpillTask(SourceContext context, List<TableStore> tables, long heapBytes) {
        this.context = context;
        for (TableStore table : tables) {
            table.getTracker()
                    .getDeletions()
                    .collectOldHeapChunks(context.snapshots().getHorizon(), chunks);
        }
        // Only cached aggregates still need those. Replay would soon have to read the others back.
        if (chunks.stream().mapToLong(HistoryChunk::getHeapBytes).sum() > heapBytes / 4) {
            return;
        }
        chunks.clear();
        for (TableStore table : tables) {
            table.getTimeline().collectHeapChunks(chunks);
            table.getTracker().collectHeapChunks(chunks);
        }
        for (RetiredGroup retired : context.snapshots().getRetiredParts().listGroups()) {
            retired.group().getChain().collectHeapChunks(chunks);
        }
    }

    @Override
    public void prepare() throws IOException {
        try (ObjectOutput output = context.objects().createOutput()) {
            output.setSpillKind("history");
            output.setSpillCache(context.budget().getSpillCache());
            ranges = HistoryFile.writeChunks(chunks, output, "spilled history of sourceId=" + context.sourceId());
        }
    }

    @Override
    public void install() {
        for (int index = 0; index < chunks.size(); index++) {
            chunks.get(index).moveTo(ranges.get(index));
        }
    }
}
