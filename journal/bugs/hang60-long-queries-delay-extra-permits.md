# HANG60: a short query waited for minutes behind the long queries of many roles

- **Found by** an independent test of the fix of [HANG12](hang12-many-roles-overload-admission.md), which had caused it.
- **Symptom.** Beside one endless query of each of 30 roles, another role's query of 0.4 s stayed queued. Release 0.5.0 answered in 16 s.
- **Cause.** The interval of extra permits grew with each running query, also with those that need no memory and do not end. The wait was quadratic in the count of queued roles.
- **Fix.** A query that has used 1 s of CPU time counts only under memory pressure.
- **What remains.** The short query still waits 2 s for each role that is queued before it, and took 60 s. In 0.5.0, underestimated queries bypassed that queue.
- **Test.** `AdmissionQueueTest.longQueriesDelayExtraPermitsOnlyUnderMemoryPressure`, and `stress/long_queries_of_many_roles_block_short_one.py`.
