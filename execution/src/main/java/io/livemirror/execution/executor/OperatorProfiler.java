package io.livemirror.execution.executor;

import io.livemirror.core.file.BlockReadCounter;
import io.livemirror.core.vector.Batch;
import io.livemirror.execution.operator.BatchSink;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.operator.StreamingSink;
import io.livemirror.execution.plan.PlanStatistics;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Attributes one thread's CPU time and block reads to the operator that it is running, for EXPLAIN ANALYZE. */
final class OperatorProfiler {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<OperatorProfiler> PROFILERS = ThreadLocal.withInitial(OperatorProfiler::new);

    private @Nullable OperatorContext operator;
    private long startCpuNanos;
    private long startReadBytes;

    /** Runs {@code action} as work of {@code operator}, or of none if that is null. */
    static void runAsOperator(@Nullable OperatorContext operator, Runnable action) {
        OperatorProfiler profiler = PROFILERS.get();
        OperatorContext caller = profiler.operator;
        profiler.switchOperator(operator);
        try {
            action.run();
        } finally {
            profiler.switchOperator(caller);
        }
    }

    /** Returns sinks whose work is attributed to the calling thread's current operator, on whichever thread they run. */
    static Supplier<BatchSink> bindToCurrentOperator(Supplier<BatchSink> sinkFactory) {
        OperatorContext consumer = PROFILERS.get().operator;
        return () -> new StreamingSink(sinkFactory.get()) {
            @Override
            public void accept(Batch batch) {
                runAsOperator(consumer, () -> output.accept(batch));
            }

            @Override
            public void finish() {
                runAsOperator(consumer, output::finish);
            }
        };
    }

    private void switchOperator(@Nullable OperatorContext next) {
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        long readBytes = Thread.currentThread() instanceof BlockReadCounter counter ? counter.getReadBytes() : 0;
        if (operator != null) {
            operator.addCounter(PlanStatistics.CPU_NANOS, cpuNanos - startCpuNanos);
            if (readBytes > startReadBytes) {
                operator.addCounter("Bytes read", readBytes - startReadBytes);
            }
        }
        operator = next;
        startCpuNanos = cpuNanos;
        startReadBytes = readBytes;
    }
}
