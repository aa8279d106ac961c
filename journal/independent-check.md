# The independent check

## Problem

The simulator and `livemirror verify` were written with the product, and `verify` uses its Java client. A misreading of
the interface that they share would pass both. A model that wrote none of the product listed the promises in
`docs/guarantees.md`, and wrote `tools/promise-check` from the documents alone.

## Choices

- **An exact model.** The alternative was to accept any prefix near the snapshot, which hides a transaction that
  becomes visible at the wrong timestamp. The model applies the documented raising rule, so a snapshot has one right
  answer. That held for equal timestamps, late ones, stale heartbeats and redelivery.
- **No driver.** A driver does not say whether a notice came before the first row, and the simple query protocol takes
  about 100 lines.
- **No redelivery before the durability check.** A resend would repair a loss. After all nodes and senders are killed,
  the tables are exported at the acknowledged watermark first.
- **Errors need a cause.** The first version allowed five SQLSTATEs during any fault. It now allows each only in the
  situations that the docs list. The failure of one node other than the gateway may cause none.

Two mistakes were the checker's own. It blamed the healthy phase for two cursors that began in it and lost their gateway
later. And its corruption step damaged key columns, so the restore failed and no query read a bad block. It now requires
an `XX001`.

## Runs

The machine had 32 cores, and was shared with builds and other tests. Runs 4 and 5 had 8 sources, 1.2 million rows and
100,000 changes a second; the others had 4 sources, 600,000 rows and 40,000.

| Run | Commit | `--memory` | Faults | Changes | Answers compared | Healthy p99 lag | Load average | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 6250524 | 1g | 19 | 15.5 million | 42,838 | 36 ms | 25 to 78 | Finding 1 |
| 2 | d957e82 | 1g | 9 | 8.9 million | 22,373 | 47 ms | 17 to 84 | Findings 2 and 3 |
| 3 | d957e82 | 512m | 10 | 14.9 million | 18,268 | 387 ms | 79 to 94 | Findings 4 and 5; lag |
| 4 | b716394 | 768m | 2, then aborted | 13.0 million | 3,809 | 2,116 ms | 65 to 110 | Finding 6; lag |
| 5 | b716394 | 1g | 6 | 13.1 million | 11,608 | 98 ms | 55 to 71 | Lag |
| 6 | d9daa7b | 1g | 11 | 10.0 million | 26,448 | 22 ms | 14 at the start, then 49 | Finding 1 |
| 7 | d9daa7b | 1g | 9 | 10.7 million | 30,576 | 40 ms | The same | None |

Runs 6 and 7 are the repeat after the last fix. They ran at the same time, with seeds 5 and 6, and divided the default
faults between them. Run 7 passed every check. Run 6 failed only `check_coverage`: its corruption step hit a file's row
id section, so the restore failed as in finding 1, and queries got `55000` instead of reading a bad block. It was not
repeated. The checker detected all 17 falsifications of its record.

No run had a wrong row, a lost or repeated transaction, a stale answer or a decreasing snapshot. The lag check failed in
the three runs that began with about two or more runnable threads per core. These runs cannot separate that from their
smaller heaps or higher rates.

## Findings

| | Finding | Resolution |
| --- | --- | --- |
| 1 | A corrupt row id section, or a corrupt key block in a file that no index run covers, makes every restore of its source fail. All its tables then fail with `55000`, and the documented repair, a reload of the table, is saved but never replayed. | The behavior remains. `docs/operations.md` now says to replace the source. |
| 2 | A simple-protocol query that raced with `ALTER COLUMN ... TYPE` failed with "cached plan must not change result type". | Fixed in 8db7670. In a loop of such races, 20 of 2,024 queries failed that way before, and none of 12,307 after. |
| 3 | A query that raced with `DROP SOURCE` waited 10 s for a replica of that source, and failed with `55000`. | Fixed in 8db7670. It restarts, or after its first row fails at once with `40001`. `check_errors` now allows that documented error, only during the drop. |
| 4 | With `--memory 512m`, the minimum then, nodes used up to 604 MiB. | The minimum is 1g. |
| 5 | A remote node's `57P01` made a healthy gateway close the client's connection. | Fixed in c745f16; it is now `40001`. |
| 6 | With `--memory 768m`, a node died of heap exhaustion while it caught up after a source's outage. | The minimum is 1g, and the heap at least 256 MiB. The same load passed at 1g in run 5. |

The first guess for finding 6 was the dictionaries that `FileColumn` caches, but those are soft references. Histograms of
a repeat showed a steady 88 to 110 MB of live objects in a heap of about 150 MB, so the likely cause is that ZGC had too
little headroom.

These are documented, but may surprise:

- A restarted replica does not take over existing pins, so a rolling restart ends cursors and `REPEATABLE READ`
  transactions.
- A gateway that resumes from SIGSTOP can choose the snapshot from before its pause, and then fail with `40001`.

## Not covered

Peak rates, several machines, partitions, power loss, clock skew and PostgreSQL sources.

## Review of replaced tests

| Commit | Replacement | Verdict |
| --- | --- | --- |
| cededfd | `stddev_pop` of eight `float8` values is compared within 4 ulps, and a new two-value case exactly. | Accepted. The last digit depends on the merge order, and a wrong formula is off by far more. |
| 6250524 | `NULLIF` nested 60 times must plan, instead of exceeding the expression limit. | Accepted. A repeated operand would exceed that limit and fail the test. The other two refusals are unchanged. |
| a3fedf0 | `ValueMirroringTest` commits its second transaction before it compares the table, because a restarted load waits for that transaction. | Not as strict. It no longer compares the table while the transaction is open, or proves that the update overlaps the copy. The final comparison remains. Since restored: the test repeats its reload until the source shows one copy transaction before and after the update, and compares the table while its own transaction is open. The commit's other three edits wait for, or tolerate, a change of leader, and are accepted. |
