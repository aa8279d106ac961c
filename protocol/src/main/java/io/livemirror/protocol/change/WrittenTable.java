package io.livemirror.protocol.change;

import io.livemirror.core.type.DataType;
import java.util.Map;

/**
 * The definition with which a sender wrote one table's changes of a batch.
 *
 * @param roundedTypes by column id, the types to which the sender rounded at least one value
 * @param requiresCurrentVersion whether the sender can write the changes again if {@code version} is not the current one
 */
public record WrittenTable(
        int tableId,
        int version,
        int[] columnIds,
        Map<Integer, DataType> roundedTypes,
        boolean requiresCurrentVersion) {}
