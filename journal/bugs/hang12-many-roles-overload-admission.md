# HANG12: the queries of many roles all ran at once

**Found by** `stress/many_roles_history.py` on four busy cores: 180 statements of 600 roles ended in 10 minutes, and 490 timed out.

**How it showed.** Each gateway had 200 running queries and none queued. In the thread dumps, hundreds of threads waited for a slot, about 60
scanned all holders of memory, and about 60 waited for a full collection. After 3.5 minutes, 24 statements of one gateway had ended.

**Causes.**

- The first estimate of a join of 90,000 rows is under 1 ms, and its cost is 150 ms. A query that outgrew its class moved on without any limit, which
  freed the cheap class for the next. Such queries also filled the expensive classes, so one with a correct estimate could starve there.
- A preempted run recorded its partial cost as the plan's lowest, which made that permanent.
- A gateway learned the cost of a remote fragment only at its end.
- An extra permit goes to a role that has started nothing for a while. Among 600 roles there is always one, so 6.5 queries started each second, however few ended.
- Each wait for memory visited all waits and holders every 20 ms, without a slot.

**Fix.** A query that outgrows its class starts again in the next one's queue if that is full. An incomplete run is only a lower bound. Fragments report their cost
at feature level 4. The interval of extra permits grows with each query beyond the limit. Younger waits scan less often as their number grows. A wait for a full collection counts as memory pressure.

**What failed.** With only the restarts, from 20 ms, about 60 queries ran on each gateway, and few ended in 150 s. Restarts from 5 ms made that worse: none ended in 120 s, and the
queues emptied while nothing finished. That showed the extra permits. Suspending the surplus queries was rejected, because they keep their memory.

**Cost.** Under overload, an underestimated query loses up to three partial runs and their delays. A fragment that computes for over 5 ms sends one more message per tick.

**Tests.** `AdmissionQueueTest.restartsTheUnderestimatedQueriesThatExceedTheirClass` and `extraPermitsOfManyRolesBecomeRare`, `QueryCostsTest.incompleteRunIsOnlyALowerBound`, and
`UnderestimatedQueryTest.surplusQueriesReturnToTheQueueAndACheapOneRuns`. The scan interval has no test of its own. [The runs](../suspected-in-0.5.0.md#runs) have the script's results.
