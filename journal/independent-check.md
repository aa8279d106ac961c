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

All ran at 40,000 changes a second on 4 sources and 600,000 rows, on a shared 32-core machine with a load average of 25
to 95. The lag figures show only that the check passed there.

| Run | Commit | Faults | Changes | Answers compared | Healthy p99 lag | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 6250524 | 19 | 15.5 million | 42,838 | 36 ms | Finding 1 |
| 2 | d957e82 | 9 | 8.9 million | 22,373 | 47 ms | Findings 2 and 3 |

No run had a wrong row, a lost or repeated transaction, a stale answer or a decreasing snapshot. The checker detected all
17 falsifications of run 2's record.

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | A corrupt key block in a file that no index run covers makes every restore of its source fail. All its tables then fail with `55000`, and the documented repair, a reload of the table, is saved but never replayed. | Open |
| 2 | A simple-protocol query that raced with `ALTER COLUMN ... TYPE` failed with "cached plan must not change result type". | Open |
| 3 | A query that raced with `DROP SOURCE` waited 10 s for a replica of that source, and failed with `55000`. | Open |

These are documented, but may surprise:

- A restarted replica does not take over existing pins, so a rolling restart ends cursors and `REPEATABLE READ`
  transactions.
- A gateway that resumes from SIGSTOP can choose the snapshot from before its pause, and then fail with `40001`.

## Not covered

Peak rates, several machines, partitions, power loss, clock skew and PostgreSQL sources.

## Review of two replaced tests

| Commit | Replacement | Verdict |
| --- | --- | --- |
| cededfd | `stddev_pop` of eight `float8` values is compared within 4 ulps, and a new two-value case exactly. | Accepted. The last digit depends on the merge order, and a wrong formula is off by far more. |
| 6250524 | `NULLIF` nested 60 times must plan, instead of exceeding the expression limit. | Accepted. A repeated operand would exceed that limit and fail the test. The other two refusals are unchanged. |
