# J2: a new or replacing source was matched by names alone

**Found by** rereading the manual's caveats: the case `migrated_new_shard` of `tools/repro/postgres/documented_cases_answer_wrongly.py`, and
`tools/repro/operator/next_source_has_other_names.py --reuse-name`, which [H340](h340-next-source-has-other-names.md) had left.

**Symptom.** Beside a new shard that had renamed `price` to `cost`, `sum(price)` was 10 of 20. If a replacing database had also added a new `price`, a view
read that column: 7 instead of 1. New tests showed the same for a renamed table, an unmigrated shard beside migrated ones, and `CONNECTION ... RELOAD`.

**Cause.** Only two readings of one database show a rename. A first reading took each equal name for the same column, and each other name for an added one.

**Fix.** At a table's first reading, `UnprovenColumns` fails the columns that a rename can explain. A renamed column keeps its position, also in a dump, so a reused
name always follows a column that only one side has. The failure is a column problem of the source's binding, which 0.4.0 already stores and checks. It ends when a source
without such a problem has the same names, or with `RELOAD TABLE`. `OrphanedTables` now also pairs similar tables while other shards fill the old one, and the new one
inherits its dropped columns.

**Rejected.**

- Failing the whole table on any difference: a shard that has only appended a column would need a confirmation.
- Failing every other column order: a backfill reorders columns, so shards with equal schemas would need one. A first version still did so for a replacing database, to catch exchanged names. That failed
  `SourceFailureTest.viewKeepsItsColumnOnAServerWithOtherColumnNumbers`, whose equal schema is indistinguishable from an exchange.
- Invalidating views and revoking column grants: a wrong suspicion would destroy them. A failing column suspends both.
- Accepting any source with equal names as proof: two replacing shards would confirm each other.

**Tests.** `MigratedSourceTest`. Each case of a renamed column or table was answered wrongly without the fix.

**Cost.** Unrelated tables with similar columns on different sources need one `RELOAD TABLE` for each source. Dropping a table's only source and creating it again also counts as a confirmation,
because a dropped source's binding is not kept. What remains undetectable is an
[assumption](../../docs/guarantees.md#assumptions).
