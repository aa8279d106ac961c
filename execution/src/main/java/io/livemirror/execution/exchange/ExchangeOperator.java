package io.livemirror.execution.exchange;

import io.livemirror.core.batch.TransferBuffer;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.Batch;
import io.livemirror.core.vector.KeyHashes;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.ColumnFilter;
import io.livemirror.execution.operator.KeyColumns;
import io.livemirror.execution.operator.KeySet;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.PartitionedRows;
import io.livemirror.execution.operator.RowBuffer;
import io.livemirror.execution.operator.RowProducer;
import io.livemirror.execution.operator.SinkPool;
import io.livemirror.execution.operator.SplittingSink;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.plan.PlanNode.Exchange;
import io.livemirror.execution.plan.PlanNodes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one input of an {@link Exchange} on one node. Rows that stay go straight to the consumer, and each thread consumes
 * what other nodes have sent between its own batches.
 *
 * @param shardKeys those of {@code keys} whose values are usually on one node already
 */
public record ExchangeOperator(
        List<DataType> types, KeyColumns keys, KeyColumns shardKeys, ExchangePeers peers, OperatorContext context) {
    private static final int SENT_ROW_COUNT = 4096;
    private static final int MAX_PARTITIONED_NODE_COUNT = 24;

    // Larger key sets would cost more than moving the rows.
    private static final long MAX_OWNER_BYTES = 64 << 20;
    private static final int MAX_OWNER_BYTES_PER_KEY = 32;

    public static ExchangeOperator of(Exchange node, ExchangePeers peers, OperatorContext context) {
        List<DataType> types = PlanNodes.getOutputTypes(node);
        return new ExchangeOperator(
                types,
                KeyColumns.ofInput(types, node.keyColumns()),
                KeyColumns.ofInput(types, node.shardKeyColumns()),
                peers,
                context);
    }

    /** Outputs all nodes' rows of some of the keys. */
    public void produceRows(RowProducer input, List<ColumnFilter> filters, Supplier<BatchSink> sinkFactory) {
        if (shardKeys.columns().isEmpty()) {
            partitionRows(input, null).produceRows(filters, sinkFactory);
            return;
        }
        RowBuffer rows = RowBuffer.collectRows(input, selectSharedFilters(filters), types, context);
        moveToOwners(rows.drainRows(), tryFindOwners(rows)).produceRows(List.of(), sinkFactory);
    }

    /** Like {@link #produceRows}, for an exchange with a shard key. A row whose key no other row has may go to {@code uniqueSinks} instead. */
    public void separateUniqueRows(
            RowProducer input,
            List<ColumnFilter> filters,
            Supplier<BatchSink> uniqueSinks,
            Supplier<BatchSink> sinkFactory) {
        RowBuffer rows = RowBuffer.collectRows(input, selectSharedFilters(filters), types, context);
        SharedKeys owners =
                SharedKeys.tryShare(rows, shardKeys, MAX_OWNER_BYTES, MAX_OWNER_BYTES_PER_KEY, true, peers, context);
        RowProducer repeatedRows = owners == null
                ? rows.drainRows()
                : (_, sinks) -> rows.drainRows()
                        .produceRows(List.of(), () -> new SeparatingSink(owners, uniqueSinks.get(), sinks.get()));
        moveToOwners(repeatedRows, owners).produceRows(List.of(), sinkFactory);
    }

    private RowProducer moveToOwners(RowProducer rows, @Nullable SharedKeys owners) {
        return owners != null && owners.isDisjoint() ? rows : partitionRows(rows, owners);
    }

    /** Returns whether {@link #collectPartitions} applies. With more nodes, a block would have few rows for each partition. */
    public boolean canSendPartitions() {
        return shardKeys.columns().isEmpty() && peers.getNodeCount() <= MAX_PARTITIONED_NODE_COUNT;
    }

    /** Returns the rows of {@link #produceRows} in hash partitions, which their senders have formed. They use the memory of {@code owner}. */
    public PartitionedRows collectPartitions(RowProducer input, List<ColumnFilter> filters, OperatorContext owner) {
        ExchangeStream stream = peers.openStream();
        PartitionedRows rows = new PartitionedRows(
                types,
                keys,
                new PartitionedRows.Network() {
                    @Override
                    public int getNodeCount() {
                        return peers.getNodeCount();
                    }

                    @Override
                    public int getLocalIndex() {
                        return peers.getLocalIndex();
                    }

                    @Override
                    public void sendBlock(int nodeIndex, ByteBuffer message, int rowCount) {
                        context.addCounter("Sent rows", rowCount);
                        stream.sendMessage(nodeIndex, message);
                    }
                },
                owner);
        input.produceRows(selectSharedFilters(filters), () -> new StreamingSink(rows.createWriter()) {
            @Override
            public void accept(Batch batch) {
                output.accept(batch);
                stream.receiveArrivedMessages(context, rows::receiveBlock);
            }
        });
        stream.receiveRemainingMessages(context, (message, _) -> rows.receiveBlock(message), () -> _ -> {});
        return rows;
    }

    /** Shares the shard keys of {@code rows}. Returns null on all nodes if there is no shard key, or it has too many values. */
    public @Nullable SharedKeys tryFindOwners(RowBuffer rows) {
        return shardKeys.columns().isEmpty()
                ? null
                : SharedKeys.tryShare(rows, shardKeys, MAX_OWNER_BYTES, MAX_OWNER_BYTES_PER_KEY, false, peers, context);
    }

    /** Moves each row to the node that {@code owners} names for its shard key, or else to that of its hash. */
    public RowProducer partitionRows(RowProducer input, @Nullable SharedKeys owners) {
        return (filters, sinkFactory) ->
                moveRows(input, filters, sinkFactory, (stream, output) -> new PartitioningSink(owners, stream, output));
    }

    /** Gives every node all rows. */
    public RowProducer replicateRows(RowProducer input) {
        return (filters, sinkFactory) ->
                moveRows(input, filters, sinkFactory, (stream, output) -> new StreamingSink(output) {
                    @Override
                    public void accept(Batch batch) {
                        context.addCounter("Sent rows", (peers.getNodeCount() - 1L) * batch.rowCount());
                        stream.sendToAll(batch);
                        this.output.accept(batch);
                        stream.receiveArrivedBatches(context, this.output);
                    }
                });
    }

    private void moveRows(
            RowProducer input,
            List<ColumnFilter> filters,
            Supplier<BatchSink> sinkFactory,
            BiFunction<ExchangeStream, BatchSink, BatchSink> senderFactory) {
        ExchangeStream stream = peers.openStream();
        SinkPool pool = new SinkPool(sinkFactory);
        input.produceRows(selectSharedFilters(filters), () -> senderFactory.apply(stream, pool.get()));
        stream.receiveRemainingBatches(context, pool);
        pool.finishSinks(context);
    }

    /** Above an exchange, a join's key set covers all nodes, and a top-N threshold only this one. */
    public static List<ColumnFilter> selectSharedFilters(List<ColumnFilter> filters) {
        return filters.stream()
                .filter(filter -> filter.values() instanceof KeySet)
                .toList();
    }

    private final class PartitioningSink implements BatchSink {
        private final @Nullable SharedKeys owners;
        private final ExchangeStream stream;
        private final BatchSink output;
        private final int nodeCount = peers.getNodeCount();
        private final int localIndex = peers.getLocalIndex();

        private final TransferBuffer[] buffers = new TransferBuffer[nodeCount];
        private final long[] bufferedBytes = new long[nodeCount];
        private final int[] offsets = new int[nodeCount + 1];
        private long[] hashes = {};
        private int[] nodeIndexes = new int[0];
        private int[] rows = new int[0];

        PartitioningSink(@Nullable SharedKeys owners, ExchangeStream stream, BatchSink output) {
            this.owners = owners;
            this.stream = stream;
            this.output = output;
            Arrays.setAll(buffers, _ -> new TransferBuffer(types));
        }

        @Override
        public void accept(Batch batch) {
            int rowCount = batch.rowCount();
            if (rows.length < rowCount) {
                nodeIndexes = new int[rowCount];
                rows = new int[rowCount];
            }
            if (owners == null) {
                Arrays.fill(nodeIndexes, 0, rowCount, SharedKeys.NO_OWNER);
                splitBatch(batch);
            } else if (owners.findOwners(shardKeys, batch, nodeIndexes, rows)) {
                splitBatch(batch);
            } else {
                output.accept(batch);
            }
            stream.receiveArrivedBatches(context, output);
        }

        @Override
        public void finish() {
            for (int node = 0; node < nodeCount; node++) {
                flushBuffer(node);
            }
            output.finish();
        }

        private void splitBatch(Batch batch) {
            routeByHash(batch);
            sortRowsByNode(batch.rowCount());
            int start = 0;
            for (int node = 0; node < nodeCount; start = offsets[node++]) {
                if (node == localIndex && offsets[node] - start >= Batch.TARGET_ROW_COUNT / 4) {
                    output.accept(batch.select(Arrays.copyOfRange(rows, start, offsets[node]), offsets[node] - start));
                    continue;
                }
                TransferBuffer buffer = buffers[node];
                bufferedBytes[node] += buffer.appendSelected(batch, rows, start, offsets[node] - start);
                long maxBytes = 2L * SplittingSink.TARGET_BATCH_BYTES / nodeCount;
                if (bufferedBytes[node] >= maxBytes
                        || buffer.getRowCount() >= (node == localIndex ? Batch.TARGET_ROW_COUNT / 2 : SENT_ROW_COUNT)) {
                    flushBuffer(node);
                    bufferedBytes[node] = 0;
                    // Arrays double as they grow, so a full buffer can retain twice its bytes.
                    if (buffer.getRetainedBytes() > 2 * maxBytes) {
                        buffers[node] = new TransferBuffer(types);
                    }
                }
            }
        }

        /** Replaces each {@link SharedKeys#NO_OWNER} in {@link #nodeIndexes} with the node of the row's hash. */
        private void routeByHash(Batch batch) {
            hashes = keys.computeHashes(batch, hashes);
            for (int row = 0; row < batch.rowCount(); row++) {
                if (nodeIndexes[row] == SharedKeys.NO_OWNER) {
                    nodeIndexes[row] = KeyHashes.findNodeIndex(hashes[row], nodeCount);
                }
            }
        }

        /** Fills {@link #rows}, and leaves the end of each node's range in {@link #offsets}. */
        private void sortRowsByNode(int rowCount) {
            Arrays.fill(offsets, 0);
            for (int row = 0; row < rowCount; row++) {
                offsets[nodeIndexes[row] + 1]++;
            }
            for (int node = 0; node < nodeCount; node++) {
                offsets[node + 1] += offsets[node];
            }
            for (int row = 0; row < rowCount; row++) {
                rows[offsets[nodeIndexes[row]]++] = row;
            }
        }

        private void flushBuffer(int node) {
            TransferBuffer buffer = buffers[node];
            if (buffer.getRowCount() == 0) {
                return;
            }
            if (node == localIndex) {
                output.accept(buffer.build());
            } else {
                context.addCounter("Sent rows", buffer.getRowCount());
                stream.sendBatch(node, buffer.build());
            }
            buffer.clear();
        }
    }

    private final class SeparatingSink implements BatchSink {
        private final SharedKeys owners;
        /** For the unique rows, and for the others. */
        private final List<BatchSink> outputs;

        private int[] selection = {};

        SeparatingSink(SharedKeys owners, BatchSink uniqueOutput, BatchSink repeatedOutput) {
            this.owners = owners;
            outputs = List.of(uniqueOutput, repeatedOutput);
        }

        @Override
        public void accept(Batch batch) {
            if (selection.length < batch.rowCount()) {
                selection = new int[batch.rowCount()];
            }
            int[] flags = owners.flagRepeatedRows(shardKeys, batch, selection);
            for (int flag = 0; flag < outputs.size(); flag++) {
                int count = 0;
                for (int row = 0; row < flags.length; row++) {
                    selection[count] = row;
                    count += flags[row] ^ flag ^ 1;
                }
                if (count > 0) {
                    outputs.get(flag).accept(count == flags.length ? batch : batch.select(selection, count));
                }
            }
        }

        @Override
        public void finish() {
            outputs.forEach(BatchSink::finish);
        }
    }
}
