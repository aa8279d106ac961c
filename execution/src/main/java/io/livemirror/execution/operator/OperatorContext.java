package io.livemirror.execution.operator;

import io.livemirror.execution.expression.EvaluationContext;
import io.livemirror.execution.memory.MemoryReservation;
import io.livemirror.execution.memory.SpillFile;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** What a running query offers to one operator. Thread-safe. */
public interface OperatorContext {
    /** Returns the context for compiling expressions. Parameters and {@code now()} are already folded to literals. */
    EvaluationContext getEvaluationContext();

    boolean isAggregateCacheEnabled();

    /** Returns the most threads that one pipeline uses. */
    int getParallelism();

    /** Announces the rows of the row groups that are about to be read, so that a large scan is parallel from its start. */
    default void expectRows(long rowCount) {}

    /** States that a scan shares its disk reads with others. Such queries alternate, because that works only while they advance together. */
    default void markSharedScan() {}

    /** Returns the size of the batches of a scan that has output {@code outputBytes}. */
    default long computeBatchBytes(long outputBytes) {
        return SplittingSink.TARGET_BATCH_BYTES;
    }

    /**
     * Reads every morsel, in ascending order of their start, and returns when all are consumed. The calling thread
     * takes part, and idle cores join if the work lasts. Each thread gets its own reader and sink.
     */
    void runPipeline(MorselSource source, Supplier<BatchSink> sinkFactory);

    /** Calls {@code action} with each index below {@code itemCount}, on the threads of a pipeline. */
    default void runInParallel(int itemCount, IntConsumer action) {
        runPipeline(MorselSource.ofReader(itemCount, (index, _) -> action.accept(index)), () -> _ -> {});
    }

    /** Lets a query of higher priority run, and throws if this query is cancelled. It is cheap enough for every batch. */
    void yieldToScheduler();

    /** Calls code that may block, and lets other queries use the thread's slot meanwhile. */
    default <T> T callBlocking(Supplier<T> blockingCall) {
        return blockingCall.get();
    }

    /** Runs work that other queries will use. For a short time, neither a cancellation nor a more urgent query interrupts it. */
    default void runSharedWork(Runnable action) {
        action.run();
    }

    /** Returns an empty reservation, which is released at the latest when the operator's output has been consumed. */
    MemoryReservation createReservation();

    /** Returns an empty file, which is deleted at the latest when the operator's output has been consumed. */
    SpillFile createSpillFile();

    /** Adds to a figure that EXPLAIN ANALYZE prints for this operator, such as "Row groups pruned". */
    void addCounter(String name, long amount);
}
