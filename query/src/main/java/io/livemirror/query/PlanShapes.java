package io.livemirror.query;

import io.livemirror.execution.expression.Expression;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanNodes;
import io.livemirror.execution.plan.PlanRewriter;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** What recent plans that differ only in their literals have used per scanned row. It predicts the first run of a new text. Thread-safe. */
final class PlanShapes {
    private static final int SLOT_COUNT = 4096;
    private static final double SAMPLE_WEIGHT = 0.25;

    /** A collision only misjudges one run. */
    private final AtomicReferenceArray<@Nullable Usage> usages = new AtomicReferenceArray<>(SLOT_COUNT);

    /** Moving averages of the CPU time and the peak memory on the busiest node. */
    record Usage(int shapeHash, double nanosPerRow, double heldBytes) {}

    static int hashShape(PlanNode plan) {
        AtomicInteger hash = new AtomicInteger();
        PlanNodes.visitNodes(plan, node -> hash.set(31 * hash.get() + hashNode(node)));
        PlanRewriter.containsExpression(plan, expression -> {
            hash.set(31 * hash.get() + hashExpression(expression));
            return false;
        });
        return hash.get() ^ (hash.get() >>> Short.SIZE);
    }

    private static int hashNode(PlanNode node) {
        return switch (node) {
            case PlanNode.TableScan scan ->
                31 * scan.table().id() + scan.columnIds().hashCode();
            case PlanNode.Gather gather
            when gather.sourceNames() != null -> gather.sourceNames().size();
            default -> node.getClass().hashCode();
        };
    }

    private static int hashExpression(Expression expression) {
        return switch (expression) {
            case Expression.ColumnReference column -> column.index();
            case Expression.Call call -> call.name().hashCode();
            case Expression.Comparison comparison -> comparison.operator().hashCode();
            default -> expression.getClass().hashCode();
        };
    }

    @Nullable
    Usage findUsage(int shapeHash) {
        Usage usage = usages.get(shapeHash & (SLOT_COUNT - 1));
        return usage != null && usage.shapeHash == shapeHash ? usage : null;
    }

    void recordUsage(int shapeHash, double nanosPerRow, long heldBytes) {
        Usage previous = findUsage(shapeHash);
        usages.set(
                shapeHash & (SLOT_COUNT - 1),
                previous == null
                        ? new Usage(shapeHash, nanosPerRow, (double) heldBytes)
                        : new Usage(
                                shapeHash,
                                previous.nanosPerRow + SAMPLE_WEIGHT * (nanosPerRow - previous.nanosPerRow),
                                previous.heldBytes + SAMPLE_WEIGHT * (heldBytes - previous.heldBytes)));
    }
}
