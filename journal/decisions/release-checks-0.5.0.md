# The scripts, seeds and archive of release 0.5.0

[The promise check](independent-check.md) has its own entry. These runs shared a 32-core machine with other work, at load averages of 50 to 370.

## Every listed script

On 19048705, 393 of the 408 cases passed or failed as expected. L1 was skipped for lack of `REPRO_RATE`. The 14 failures ran again on afae698a:

| Script | First failure | Second run |
| --- | --- | --- |
| A14, A19, M5, R32 | Timeouts | Pass |
| J5 | A checkpoint came before the intended loss. | Passes |
| R15, H300, C20 | Faults of the scripts: a race with a migration, a missing option, and a fragment on the other replica | Pass, after their fixes |
| H125 | Ingest stopped while S3 was silent. | Passes, after a fix |
| M3 | An idle heartbeat was unconfirmed at the shutdown. | Passes, after a fix |
| L3 | One query took 16 s. | Passes, after two fixes |
| R34 | `VACUUM FULL` took over 120 s after a kill, which is fixed. | Fails: [a small file kept its symbols](../bugs/small-table-file-keeps-symbols.md). Not run since that fix. |
| D13 | The node was not ready in 90 s. | Fails. A third run passed, with 89 s. |
| H380 | Half of the queries were refused. | Fails, also on a nearly idle machine, with a quarter. It is now a known issue. |

## New seeds

The goal was ten for each history checker. There was time for one, 5001, on afae698a. 28 of 33 checkers passed, and none found a loss or a wrong answer.
`writable_table_history.py` has no seed, and `trino_fault_history.py` did not run.

| Checker | Failure | Reading of its log |
| --- | --- | --- |
| `random_table_renames.py` | A refusal after two tables exchanged names | The known issue H244 |
| `random_damaged_batches.py` | A node stayed unready after it restarted while the other two had different bytes. | Probably the known issue A19 |
| `stalled_horizon_history.py` | A statement timeout | Unexplained. A second run passed. |
| `store_fault_history.py` | A new node refused to start, because its directory had another history. | It first started while the directory store was unmounted, which looks like a new cluster. Not investigated further. |
| `random_schema_load.py` | A query failed with `53200`, with 310 of 384 MiB of heap in use. | The guard of the heap on a `1g` node. Not investigated further. |

## A fresh clone

On c67862a0, `bin/livemirror demo` and `bin/build-archive` succeeded. `ReadmeTest` passed with `-Dlivemirror.home` set to the unpacked archive, which runs the README's
walkthroughs and the whole tutorial outside the checkout. The archive has no dead link.

## The manual

It has about 44,700 words, against a goal of 40,000. The internals lost half of their words, mostly tuning constants that the code has. The stored formats and the users' limits were kept whole.
