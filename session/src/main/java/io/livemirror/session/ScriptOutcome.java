package io.livemirror.session;

import io.livemirror.core.error.LivemirrorException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The results of a script's completed statements, and the error of the next one if it failed. */
public record ScriptOutcome(
        List<TextResult> results, @Nullable LivemirrorException error) {
    public List<TextResult> requireSuccess() {
        if (error != null) {
            throw error;
        }
        return results;
    }
}
