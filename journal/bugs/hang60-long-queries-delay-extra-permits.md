# HANG60: a short query waited for minutes behind the long queries of many roles

- **Found by** an independent test of the fix of [HANG12](hang12-many-roles-overload-admission.md), which had caused it.
- **Symptom.** Beside one endless query of each of 30 roles, another role's query of 0.4 s stayed queued. Release 0.5.0 answered in 16 s.
- **Causes.** The interval of extra permits grew with each running query, also with those that need no memory and do not end. And every underestimated query had to start again in the
  last class's queue, which then admitted one role every 2 s.
- **Fix.** A query that has used 1 s of CPU time lengthens the interval only under memory pressure. One that reaches the full last class with under 1 MiB on each node continues beside it, since
  the limit exists for memory, and the scheduler divides CPU time by role. That applies to one query of each role and 128 in all, and not under pressure. If it then grows, it enters the class or its queue.
  A fragment's cost report has its memory for that.

| Design | The short query, one run each |
| --- | --- |
| Only the change of the interval | 60 s, where 0.5.0 took 16 s |
| Release 0.5.0, on three cores like the next two rows | 7.4 s |
| A further class for costs under 1 s. Rejected: each endless query must use that second first, while it shares the cores with the earlier ones. | 31 and 35 s |
| Small queries continue | 9.5 s |

- **HANG12 did not return.** `stress/many_roles_history.py --seed 7101 --seconds 60` passed on three busy cores, with a slowest statement of 177 s, against 170 s before.
- **Cost.** A query that grows only after 1 s of CPU time enters its class beyond the limit, as in 0.5.0. One that needs more memory still waits 2 s for each such role that is queued before it.
- **Tests.** `AdmissionQueueTest.longQueriesDelayExtraPermitsOnlyUnderMemoryPressure` and `oneQueryOfEachRoleContinuesWhileItHoldsLittleMemory`, and `stress/long_queries_of_many_roles_block_short_one.py`.
