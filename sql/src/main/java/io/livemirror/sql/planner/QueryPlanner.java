package io.livemirror.sql.planner;

import io.livemirror.core.type.DataType;
import io.livemirror.sql.ast.Statement;
import io.livemirror.sql.distribution.Distributor;
import io.livemirror.sql.relation.RelationLookup;
import io.livemirror.sql.relation.SampleSource;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans queries. One instance is shared by all sessions of a node. */
public interface QueryPlanner {
    /**
     * Returns a plan that is valid for the catalog that {@code lookup} shows now. A prepared statement is planned again
     * for each execution.
     *
     * @param statementText the text of the statement that contains {@code select}, which identifies it
     * @param parameterTypes the declared types; the type of a missing or {@link DataType#UNKNOWN} entry is inferred
     * @param minExchangeRowCount the estimated input from which an operator finishes on all nodes
     * @param constantTimeZone the zone of the statement's constants, or null if that is the zone of each execution
     */
    PlannedQuery planQuery(
            String statementText,
            Statement.Select select,
            List<DataType> parameterTypes,
            RelationLookup lookup,
            long minExchangeRowCount,
            SampleSource samples,
            @Nullable ZoneId constantTimeZone);

    default PlannedQuery planQuery(
            String statementText, Statement.Select select, List<DataType> parameterTypes, RelationLookup lookup) {
        return planQuery(
                statementText,
                select,
                parameterTypes,
                lookup,
                Distributor.DEFAULT_MIN_EXCHANGE_ROW_COUNT,
                SampleSource.NONE,
                null);
    }
}
