package io.livemirror.storage;

/** The progress through one batch. Updates that omit long values can expand a small batch to any size. */
@FunctionalInterface
public interface BatchReplay {
    /** Applies the next changes, which add a few megabytes or one row, and returns whether more remain. */
    boolean applyStep();
}
