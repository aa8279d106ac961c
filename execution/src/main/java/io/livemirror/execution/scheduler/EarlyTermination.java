package io.livemirror.execution.scheduler;

/** Stops the loops that feed a consumer that needs no more rows. The consumer throws its own instance and catches it. */
public final class EarlyTermination extends RuntimeException {
    public EarlyTermination() {
        super(null, null, false, false);
    }

    /** Runs {@code producer} until it returns or throws this instance. */
    public void runUntilThrown(Runnable producer) {
        try {
            producer.run();
        } catch (EarlyTermination termination) {
            if (!termination.equals(this)) {
                throw termination;
            }
        }
    }
}
