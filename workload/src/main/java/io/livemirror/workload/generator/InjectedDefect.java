package io.livemirror.workload.generator;

/** A violation of transaction replay that a run can simulate, to show that the checker detects it. */
public enum InjectedDefect {
    /** A transaction's deletes and counter updates become visible later than its other changes. */
    TORN,
    /** A transaction's changes are lost. */
    SKIPPED,
    /** A transaction's changes are applied again later. */
    REPEATED;

    /** Returns a sink that applies this defect to one transaction at or after {@code earliestMicros}. */
    public ChangeSink wrapSink(ChangeSink target, long earliestMicros) {
        return new DefectInjectingSink(target, this, earliestMicros);
    }
}
