package io.livemirror.storage.maintenance;

import java.io.IOException;

/** Work that is created on the replay thread, prepared in the background, and installed on the replay thread. */
public interface Task {
    /** Does the slow part, without changing anything that replay or queries use. */
    void prepare() throws IOException;

    /** Applies the result in one short step. It is not called if the preparation failed or the store was closed. */
    void install();

    /** Continues a long {@link #install} with another short step, and returns whether more remain. */
    default boolean continueInstall() {
        return false;
    }

    /** Ends the task's reservations and frees what it has not installed. It is always called, last. */
    default void release() {}

    /** Runs all steps on the calling thread, which must be the only one that uses the store. */
    default void runInline() throws IOException {
        try {
            prepare();
            install();
        } finally {
            release();
        }
    }
}
