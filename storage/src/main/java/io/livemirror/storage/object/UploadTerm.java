package io.livemirror.storage.object;

import java.util.concurrent.atomic.AtomicLong;

/** One replica's tenure as the uploader of a source, which names the objects that it uploads. Thread-safe. */
public final class UploadTerm {
    private final long term;
    private final AtomicLong nextNumber = new AtomicLong(1);

    public UploadTerm(long term) {
        this.term = term;
    }

    public long getTerm() {
        return term;
    }

    /** Returns a lower bound of the numbers of all names that will be allocated from now on. */
    public long getNextNumber() {
        return nextNumber.get();
    }

    /** Returns a number that no object gets. */
    public long skipNumber() {
        return nextNumber.getAndIncrement();
    }

    ObjectName allocateName(ObjectName.Kind kind) {
        return new ObjectName(term, nextNumber.getAndIncrement(), kind);
    }
}
