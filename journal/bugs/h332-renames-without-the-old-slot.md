# H332, H337: a rename was missed after a dropped publication or slot

**Found by** an independent test of the fix of [H260](h260-dump-with-same-system-id.md), which caused both: `recreated_publication_loses_renames.py` and
`dropped_slot_hides_finished_values.py` in `tools/repro/postgres`.

**Cause.** A new publication counted as a dump, and a missing slot as lost DDL.

**Fix.** Without the slot, the server must only have one of the saved `pg_attribute` rows.

**Tests.** The `renameWhile` methods of `SourceReplacementTest`. **Cost.** None.
