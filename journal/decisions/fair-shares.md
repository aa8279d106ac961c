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

## Queries that have returned rows, and spill space

A preempted query that had returned rows failed with `53200`, and one role's spill files failed another's query with `53400`. A fragment could
not know what its client had seen, so it now asks its gateway, which starts the query again or lets it finish into a spill file. Spill space is a third tree of pools, with the same waits.

| Rejected | Reason |
| --- | --- |
| Starting again and omitting the delivered rows | Every result would need fingerprints, and volatile or unordered queries would still fail. |
| Never preempting such a query | An idle cursor would block the other role for ever. |
| A `spill_limit` for each role | A few roles would fill the disk, and fail the others with `53100`. |

The result takes at most 70% of the spill space that other roles leave. A larger one keeps its memory, and the other role goes on waiting.

One of three later runs of the script waited 60 s for `json_agg`. A log of the next runs' waits showed a likely cause: on a `1g` node it needs 61 of 94 MiB, which is more than the
joins held, so it could preempt none of them, and they overlapped for ever. A role's only query now preempts another's additional long ones. Reading also
showed that a query that had been preempted once could never claim memory again. It now can, after 3 s for each of up to three preemptions.

## Steps

One `1280m` node on 4 cores of a busy machine, 8 runs each, beside the 40 joins. Alone, the grouping took 0.3 to 0.45 s and `json_agg` 0.1 to 0.2 s.

| Step | Grouping (s) | `json_agg` (s) |
| --- | --- | --- |
| First version | 2.6 to 4.1 | 1.4 to 6.1 |
| A role's extra permits no longer count against the total, which had cost 2.1 s; only real output delays a preemption | 0.6 to 1.0 | 0.3 to 4.4 |
| Only the oldest query becomes immune; all victims at once | 0.46 to 0.75 | 0.3 to 1.2 |

**`json_agg` misses the goal of three times,** at about four: it needs a third of the budget, so it probably waits for several preemptions. No run failed.

## Idle cursors

With 600 open cursors, each round of maintenance copied and sorted all pins several times. That was about 3 of replay's 10.7 CPU seconds in a profile of one node with
32 sources at 300,000 changes/s. `RegisteredPins` keeps their capture until one changes.
The same profile then had 1.4 of 7.9 s, on a quieter machine. That run met the limits of lag and dashboards, but its rewrite backlog grew.

## Full-size runs

`bench --rate 3500000 --duration 60s --memory 16g --scenario NAME` on 32 cores, once each. **All fail.** The second column also has other work of 0.5.0, and the scans' runs waited about 2 minutes for the host.

| Scenario | Before: lag p50 / p99 (ms), refusals | At 48db16c8 |
| --- | --- | --- |
| `concurrent-scans` | 29 / 87, 209; some scans over 30 s | 26 / 56, 49; every scan completes |
| The same with `--clients 600` | 24 / 74, 100; analysts' median 40 s | Not run |
| `open-cursors` | 28 / 208, 615; rewrites stop | 36 / 194, 1,017; rewrites stop, and 28 bytes per change are spilled |

Later, `concurrent-scans` **passed once** on an uncontended host, at 48fedcbd or just after: lag 22.6 / 39.5 ms, dashboards' p99 102 ms, 4 refusals, 9.2 scans a second, analysts' p99 17.3 s.
`open-cursors` failed twice more, with 48 and 90 s of waits for the host: 65 / 634 and 76 / 772 ms. In the second, the collector used 3.8 cores, against about 1 with 60 scans, and one node's safepoints took 7.7 s.

| Change since then, with no full-size run | Its own measurement |
| --- | --- |
| The deletions between close pins stay in two arrays, not in a bitmap for each interval | 1,500 chains with 600 pins and 8 deletions per interval: 277 to 158 MB, a full collection from 545 to 150 ms, and the same time to trim |
| A scrape counts the bytes of equal pins once, and takes the leases' lock per source | None |

Eight sessions of two roles in a group with `memory_percent = 5` ran 100 reads on a `3g` node, and four sessions 138. Ten failed, all a `string_agg` that did not fit beside its own role's other queries, and each
error named the group's limit. An earlier test's one error without that limit did not recur. It may have been a preemption after the first row, whose message had none.

On three small nodes, weights of 100 and 10 gave 46 and 4 answers in 25 s. Six sleeps of 1 s over three gateways took 3.1 s with a limit of two.
