package io.livemirror.sql.planner;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.plan.PlanNode;
import io.livemirror.execution.plan.PlanStatistics;
import io.livemirror.sql.relation.Relation;
import io.livemirror.sql.relation.RelationRead;
import java.util.List;

/**
 * An immutable plan with the description of its result.
 *
 * @param reads every table and view that the query names, directly or through views, even if the plan omits it
 * @param estimates the operators' estimated row counts
 */
public record PlannedQuery(
        PlanNode plan,
        List<Relation.Column> columns,
        List<DataType> parameterTypes,
        List<RelationRead> reads,
        PlanStatistics estimates) {}
