package io.livemirror.execution.operator.join;

import io.livemirror.core.batch.BatchBuilder;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.SinkPool;
import java.util.List;
import java.util.stream.Stream;

/**
 * Joins right rows that exceed the memory limit and that no key separates. Each block of them that fits is a {@link
 * JoinTable}, which all left rows probe. The output that depends on whether a left row has a match follows the last block.
 */
record BlockJoin(JoinDefinition definition, RowBuffer leftRows, SinkPool sinks, OperatorContext context) {
    void joinRows(RowBuffer rightRows) {
        List<LeftMatches> leftMatches = Stream.generate(LeftMatches::new)
                .limit(leftRows.getBatchCount())
                .toList();
        try (MemoryReservation flagMemory = context.createReservation();
                MemoryReservation blockMemory = context.createReservation()) {
            long flagBytes = definition.tracksLeftMatches() ? 2 * leftRows.getRowCount() / Byte.SIZE : 0;
            flagMemory.resize(Math.max(0, flagBytes - RowBuffer.UNRESERVED_BYTES), "the match flags of a join");
            BatchBuilder block = new BatchBuilder(definition.rightTypes);
            for (int batchIndex = 0; batchIndex < rightRows.getBatchCount(); batchIndex++) {
                block.appendAll(rightRows.readBatch(batchIndex));
                boolean isLastBlock = batchIndex == rightRows.getBatchCount() - 1;
                // The next batch may double the block's arrays.
                if (isLastBlock
                        || !JoinTable.tryReserve(blockMemory, 2 * block.getRetainedBytes(), block.getRowCount())) {
                    probeBlock(new JoinTable(definition, block.build(), context), leftMatches, isLastBlock);
                    block = new BatchBuilder(definition.rightTypes);
                }
            }
        }
    }

    private void probeBlock(JoinTable block, List<LeftMatches> leftMatches, boolean isLastBlock) {
        TableProbe probe = new TableProbe(definition, block, context);
        context.runInParallel(leftMatches.size(), batchIndex -> {
            ProbeSink sink = probe.createSink(sinks.get());
            sink.acceptAgain(leftRows.readBatch(batchIndex), leftMatches.get(batchIndex), isLastBlock);
            sink.finish();
        });
        probe.outputRightRows(sinks);
    }
}
