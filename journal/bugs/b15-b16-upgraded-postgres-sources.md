# B15, B16: PostgreSQL sources after an upgrade from 0.2.0

An independent test of the operator's procedures found that the upgrade gave a text column the type `money` or `inet` while a pushed source had other
spellings in it, so that filters missed rows (tools/repro/operator/upgrade_retypes_text_without_converting_it.py). It also restored the server during the
upgrade, and the mirror continued on the other history (upgrade_misses_a_restored_postgres_server.py).

## Cause

A new type keeps the stored text, and comparisons assume that it is canonical. A position of 0.2.0 has no fingerprint, so nothing was checked.

## Fix

- Before a column gets such a type, `TableReconciler` has the values of pushed and finished sources checked. If one is not canonical, the column is
  opaque. Converting them is not possible, because a finished log accepts no change. That covers a migration from `text` to `inet` too.
- If the server has restarted since the watermark and its slot is behind the saved position, `StreamOpener` streams from the slot, and requires a commit or
  a logical message that ends exactly there, with no commit after the watermark. An error for every restart would have refused healthy upgrades.

b15-finished-source-types.md covers a column whose sources had all finished.

## Tests and cost

`SourceNamesTest.columnGetsItsTypeOnlyIfThePushedTextsSuitIt` and `ServerConnectionTest.streamTellsASavedPositionFromAnotherHistorys`. The check of the values
scans those sources' rows while the stream waits.
