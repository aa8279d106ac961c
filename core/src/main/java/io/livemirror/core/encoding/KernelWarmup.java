package io.livemirror.core.encoding;

import static io.livemirror.core.encoding.EncodedColumn.BLOCK_ROW_COUNT;

import io.livemirror.core.memory.NativeMemory;
import io.livemirror.core.type.DataType;
import io.livemirror.core.vector.BytesVector;
import io.livemirror.core.vector.LongRange;
import io.livemirror.core.vector.LongVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs every Vector API kernel until the JIT compiler has compiled it. Before that, a kernel is about a hundred times
 * slower, which the first query that needs it would otherwise pay on every core.
 */
public final class KernelWarmup {
    /** Enough for the compilation thresholds that bin/node.options sets for the kernels. */
    private static final int ROUND_COUNT = 300;
    /** Leaves the core to the compiler, so that few rounds run slowly. */
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final SplittableRandom random = new SplittableRandom(0);
    private final long[] bitmap = random.longs(BlockSelection.WORD_COUNT).toArray();
    private final boolean[] nulls = new boolean[BLOCK_ROW_COUNT];
    private final BlockSelection selection = new BlockSelection();
    private final VectorBuffer longBuffer = new VectorBuffer(DataType.BIGINT);
    private final VectorBuffer textBuffer = new VectorBuffer(DataType.TEXT);
    private final StringInterner interner = new StringInterner();
    private final long[] longs = new long[BLOCK_ROW_COUNT];
    private final int[] codes = new int[BLOCK_ROW_COUNT];
    private final byte[] matches = new byte[2 * Long.SIZE];

    private KernelWarmup() {
        nulls[1] = true;
    }

    /** Takes about two seconds, most of them idle. */
    public static void compileKernels() {
        if (!hasOptimizingCompiler()) {
            return;
        }
        KernelWarmup warmup = new KernelWarmup();
        List<ColumnBlock> blocks = new ArrayList<>();
        for (int bitCount : new int[] {3, 12, 24, 48}) {
            blocks.add(warmup.createPackedBlock(bitCount));
        }
        blocks.add(warmup.createDictionaryBlock(4));
        blocks.add(warmup.createDictionaryBlock(1000));
        MemorySegment lines = NativeMemory.getSegment(NativeMemory.allocateBytes(BLOCK_ROW_COUNT), BLOCK_ROW_COUNT);
        for (int round = 0; round < ROUND_COUNT; round++) {
            new UnpackKernels(1 + round % 7, Byte.SIZE, 1, 1, 0, 0).unpackVectors(lines, lines);
            blocks.forEach(warmup::scanBlock);
            LockSupport.parkNanos(PAUSE_NANOS);
        }
        NativeMemory.freeBytes(lines.address());
    }

    /** Without C2 the kernels never become fast, and every round would run at their slow speed. */
    static boolean hasOptimizingCompiler() {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .noneMatch(argument -> argument.matches("-XX:TieredStopAtLevel=[0-3]"));
    }

    private ColumnBlock createPackedBlock(int bitCount) {
        AppendableColumn column = new AppendableColumn(DataType.BIGINT, Arena.ofAuto());
        column.append(
                new LongVector(random.longs(BLOCK_ROW_COUNT, 0, 1L << bitCount).toArray(), nulls), 0, BLOCK_ROW_COUNT);
        return column.getBlock(0);
    }

    private ColumnBlock createDictionaryBlock(int distinctCount) {
        byte[] data = new byte[distinctCount + Long.BYTES];
        random.nextBytes(data);
        int[] lengths = new int[BLOCK_ROW_COUNT];
        Arrays.fill(lengths, Long.BYTES);
        AppendableColumn column = new AppendableColumn(DataType.TEXT, Arena.ofAuto());
        column.append(
                new BytesVector(
                        data, random.ints(BLOCK_ROW_COUNT, 0, distinctCount).toArray(), lengths, null),
                0,
                BLOCK_ROW_COUNT);
        return column.getBlock(0);
    }

    private void scanBlock(ColumnBlock block) {
        selection.load(bitmap, 0, 0, BLOCK_ROW_COUNT);
        if (block instanceof PackedBlock packed) {
            longBuffer.reset();
            packed.decodeSelected(selection, longBuffer);
            // A count that varies also compiles the kernel's remainder loop.
            ArrayKernels.tagPresentValues(longs, nulls, random.nextInt(1, 256), longs);
            ArrayKernels.sumFourGroups(codes, longs, 256, 1, 0, longs);
            longs[0] = LongRange.ofValues(longs, random.nextInt(128, 256)).maximum();
            packed.filterRange(1, packed.statistics().maximum() - 1, random.nextBoolean(), selection);
            if (packed.width() == 1) {
                selection.getRowIndexes();
                packed.filterByTable(matches, 0, selection);
            }
        } else {
            ArrayKernels.skipMismatches(matches, 0, matches.length, new byte[] {(byte) random.nextInt(2)}, (byte) 0);
            longs[0] = ArrayKernels.matchBytes(matches, 0, (byte) 1, (byte) 1);
            textBuffer.reset();
            block.decodeSelected(selection, textBuffer);
            interner.internRows(textBuffer.toVector(), textBuffer.getRowCount(), codes);
        }
    }
}
