package io.livemirror.execution.plan;

/** One column of a sort order. */
public record SortKey(int column, boolean isDescending, boolean isNullsFirst) {}
