package io.livemirror.workload.query;

import io.livemirror.workload.generator.SourceGenerator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** A query whose answer is one row of integers, each the sum of one term per source. */
interface SummingQuery extends WorkloadQuery {
    /** Returns the terms of {@code source}. */
    long[] computeSums(SourceGenerator source);

    @Override
    default Evaluation createEvaluation(long nowMicros) {
        Queue<long[]> terms = new ConcurrentLinkedQueue<>();
        return new Evaluation() {
            @Override
            public void addSource(SourceGenerator source) {
                terms.add(computeSums(source));
            }

            @Override
            public List<List<String>> getRows() {
                return List.of(IntStream.range(0, terms.element().length)
                        .mapToObj(index -> Long.toString(
                                terms.stream().mapToLong(term -> term[index]).sum()))
                        .toList());
            }
        };
    }
}
