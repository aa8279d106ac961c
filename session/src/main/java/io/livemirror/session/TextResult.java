package io.livemirror.session;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one statement, with every value in PostgreSQL's text format.
 *
 * @param truncated whether the statement had more rows than the caller's limit
 * @param snapshotTimestampMicros null if the statement read no mirrored table
 */
public record TextResult(
        String commandTag,
        List<String> columnNames,
        List<String> columnTypeNames,
        List<List<@Nullable String>> rows,
        boolean truncated,
        @Nullable Long snapshotTimestampMicros,
        List<String> notices) {}
