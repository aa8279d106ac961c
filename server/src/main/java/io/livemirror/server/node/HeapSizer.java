package io.livemirror.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.livemirror.core.file.FooterBudget;
import io.livemirror.execution.memory.HeapGuard;
import io.livemirror.server.config.MemoryLayout;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/**
 * Sets the collector's soft limit from the size of the live objects, so that garbage does not fill the maximum heap. ZGC
 * exceeds that limit before it stalls an allocation, and uncommits the memory that it no longer uses. For one thread.
 */
final class HeapSizer {
    private static final double SHORTAGE_FRACTION = 0.9;

    private final MemoryLayout layout;
    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final List<MemoryPoolMXBean> generations = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .toList();
    private long targetBytes;

    HeapSizer(MemoryLayout layout) {
        this.layout = layout;
    }

    /** Returns the memory that the heap has committed, or may commit before its next collection. */
    long resizeHeap() {
        long survivorBytes = 0;
        for (MemoryPoolMXBean generation : generations) {
            survivorBytes += generation.getCollectionUsage().getUsed();
        }
        // Without statements, no HeapGuard would make room for replay.
        if (survivorBytes > SHORTAGE_FRACTION * Runtime.getRuntime().maxMemory()) {
            FooterBudget.shrinkSystemLimits();
        }
        long nextTargetBytes = Math.min(
                layout.computeHeapTargetBytes(survivorBytes),
                Runtime.getRuntime().maxMemory());
        if (nextTargetBytes != targetBytes) {
            options.setVMOption("SoftMaxHeapSize", Long.toString(computeSoftLimitBytes(nextTargetBytes)));
            targetBytes = nextTargetBytes;
        }
        return Math.max(targetBytes, Runtime.getRuntime().totalMemory());
    }

    static long computeSoftLimitBytes(long heapBytes) {
        return (long) (HeapGuard.MAX_USED_FRACTION * heapBytes);
    }
}
