# H40: a corrected row kept its table failed for minutes

An independent test reported that a row grown to 300 MB exhausted the connector's heap. tools/repro/postgres/grown_row_delays_load.py grows one, in one column and in twelve.
Neither stopped the source, but the table was still failed 45 s after the row was deleted.

**Cause.** Each oversized change counted as a failed load, and doubled the delay of the next. Ten changes made it 512 s.

**Fix.** A table that already waits for its load ignores such a change. It costs nothing.

**Test.** `UnusualChangeTest.repeatedOversizedChangesDoNotPostponeTheLoad`.
