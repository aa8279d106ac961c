package io.livemirror.query;

import io.livemirror.cluster.source.pin.PinStatus;
import io.livemirror.execution.memory.MemoryPool;
import io.livemirror.execution.memory.QueryOwner;
import io.livemirror.execution.memory.RoleMemories;
import io.livemirror.execution.scheduler.TaskTimes;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Runs plans over the cluster, each at one snapshot. Thread-safe. */
public interface QueryGateway {
    /** Starts a query without blocking. Every failure, a refused snapshot too, is thrown by the result's methods. */
    QueryResult startQuery(QueryRequest request);

    /** Returns a snapshot for a REPEATABLE READ transaction. The first query that uses it chooses its timestamp. */
    TransactionSnapshot createTransactionSnapshot();

    /** Returns whether the replicas of a source have reported that it has sent nothing yet, so that it has no snapshot. */
    boolean hasSentNothing(int sourceId);

    /** Returns the snapshots that are pinned on this node by a lease. Short queries do not take one. */
    List<PinStatus> listPins();

    /** Returns where the time of this node's latest queries and fragments went. */
    List<TaskTimes> listTasks();

    /** Returns the node's budget for queries. */
    MemoryPool getMemoryPool();

    /** Returns a role's part of that budget, against which its sessions reserve their long values too. */
    RoleMemories.RoleMemory getRoleMemory(QueryOwner owner);

    /** Counts this gateway's queries by the id of their resource group. */
    Map<Integer, GroupLoad> measureGroupLoads();

    /** Returns the oldest definition version with which a transaction or cursor holds {@code timestampMicros}, if any does. */
    OptionalLong findLeasedDefinitionVersion(long timestampMicros);
}
