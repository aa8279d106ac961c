# Fair shares among roles

## Problem

Beside one role's 40 joins, another's 0.4 s grouping took 40 s, and its `json_agg` failed with `53200` in 10 of 10 runs (`stress/one_role_starves_other_queries.py`).

## Design

| Resource | Choice | Rejected |
| --- | --- | --- |
| CPU time, reads, admission | One hierarchical fair queue: class, group, role. The foreground pool keeps its deadlines, because probes must go first. | Dividing the slots: two cannot express weights of 10 and 100. A full allowance for every role: 600 roles would run 1,200 scans. |
| Memory that can spill | A role spills at 70% of what the others leave. Two busy roles converge to 41% each, and nothing counts the roles. | A budget divided by the active roles: 600 idle sessions would make each share tiny. |
| Memory that cannot | Wait, then preempt the larger role. The gateway starts the victim again. | Only waiting: a long join or an idle cursor never gives its memory back. |
| Deadlocks, also across nodes | Wound-wait by the query's first start, against queries that use no CPU time | A timeout and a retry: a large query would repeat for as long as others hold anything. |
| `max_running_queries` | One coordinator, to which each gateway repeats its permits | A limit per gateway, which a role could multiply by connecting to each. |

Two traps were found by reading. A thread can wait for memory inside a lock, and those that it blocks hold the slots that the memory's holder needs, so the
scheduler replaces those slots. Two queries that each need 60% would preempt each other for ever, so one that has been preempted may no longer preempt by share.

## Steps

One `1280m` node on 4 cores of a busy machine, 8 runs each, beside the 40 joins. Alone, the grouping took 0.3 to 0.45 s and `json_agg` 0.1 to 0.2 s.

| Step | Grouping (s) | `json_agg` (s) |
| --- | --- | --- |
| First version | 2.6 to 4.1 | 1.4 to 6.1 |
| A role's extra permits no longer count against the total, which had cost 2.1 s; only real output delays a preemption | 0.6 to 1.0 | 0.3 to 4.4 |
| Only the oldest query becomes immune; all victims at once | 0.46 to 0.75 | 0.3 to 1.2 |

**`json_agg` misses the goal of three times,** at about four: it needs a third of the budget, so it waits for a preemption at each doubling. No run failed.

## Idle cursors

With 600 open cursors, each round of maintenance copied and sorted all pins several times. That was about 3 of replay's 10.7 CPU seconds in a profile of one node with
32 sources at 300,000 changes/s. `RegisteredPins` keeps their capture until one changes.
