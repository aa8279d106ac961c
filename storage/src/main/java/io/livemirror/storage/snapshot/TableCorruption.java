package io.livemirror.storage.snapshot;

import io.livemirror.storage.object.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Why a table has lost its rows.
 *
 * @param isRepairable is false once a committed checkpoint has dropped the rows, so that {@code object} is not read again
 */
public record TableCorruption(String description, @Nullable ObjectName object, boolean isRepairable) {
    /** Returns the description with the operator's remedies. */
    String formatMessage() {
        return description + (isRepairable ? "; restore that object, or" : ";") + " reload the table in that source";
    }
}
