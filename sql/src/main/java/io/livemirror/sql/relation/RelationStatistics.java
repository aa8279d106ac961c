package io.livemirror.sql.relation;

import io.livemirror.core.encoding.ColumnStatistics;
import java.util.Map;

/**
 * Estimates about a mirrored table over all sources. They affect only the choice of a plan, never its result.
 *
 * @param columnRanges by column id; a column may be absent
 */
public record RelationStatistics(long rowCount, Map<Integer, ColumnStatistics> columnRanges) {}
