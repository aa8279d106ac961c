package io.livemirror.execution.scan;

import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Values;
import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.SpillFile;
import io.livemirror.execution.memory.SpillSpace;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.MorselSource;
import io.livemirror.execution.operator.OperatorContext;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs operators without the scheduler. The morsels of a pipeline are dealt to a fixed number of threads. */
public final class ThreadedContext implements OperatorContext, AutoCloseable {
    private static final int PARALLELISM = 3;

    private final MemoryPool pool;
    private final Path spillDirectory;
    private final Map<String, Long> counters = new ConcurrentHashMap<>();
    private final List<SpillFile> spillFiles = new CopyOnWriteArrayList<>();

    public ThreadedContext(long memoryLimitBytes, Path spillDirectory) {
        pool = new MemoryPool(memoryLimitBytes);
        this.spillDirectory = spillDirectory;
    }

    /** Returns the rows of {@code source} in morsel order, with each value as text so that scales are compared. */
    public static List<String> formatRows(MorselSource source, List<DataType> types) {
        List<String> rows = new ArrayList<>();
        MorselSource.Reader reader = source.createReader();
        for (int morselIndex = 0; morselIndex < source.getMorselCount(); morselIndex++) {
            reader.readMorsel(morselIndex, batch -> {
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    List<Object> row = new ArrayList<>();
                    for (int column = 0; column < types.size(); column++) {
                        row.add(Values.readNullable(types.get(column), batch.columns()[column], rowIndex));
                    }
                    rows.add(row.toString());
                }
            });
        }
        return rows;
    }

    public long getCounter(String name) {
        return counters.getOrDefault(name, 0L);
    }

    @Override
    public EvaluationContext getEvaluationContext() {
        return EvaluationContext.UTC;
    }

    @Override
    public boolean isAggregateCacheEnabled() {
        return true;
    }

    @Override
    public int getParallelism() {
        return PARALLELISM;
    }

    @Override
    public void runPipeline(MorselSource source, Supplier<BatchSink> sinkFactory) {
        IntStream.range(0, PARALLELISM).parallel().forEach(threadIndex -> {
            MorselSource.Reader reader = source.createReader();
            BatchSink sink = sinkFactory.get();
            for (int morselIndex = threadIndex; morselIndex < source.getMorselCount(); morselIndex += PARALLELISM) {
                reader.readMorsel(morselIndex, sink);
            }
            sink.finish();
        });
    }

    @Override
    public void yieldToScheduler() {}

    @Override
    public MemoryReservation createReservation() {
        return pool.createReservation();
    }

    @Override
    public SpillFile createSpillFile() {
        SpillFile file = new SpillFile(SpillSpace.createUnlimited(spillDirectory));
        spillFiles.add(file);
        return file;
    }

    @Override
    public void addCounter(String name, long amount) {
        counters.merge(name, amount, Long::sum);
    }

    @Override
    public void close() {
        spillFiles.forEach(SpillFile::close);
    }
}
