# Further cases of J1 to J6, J15 and J16

**Found by** an independent test of those fixes on a three-node cluster with PostgreSQL shards. Each case was answered without an error.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| `CREATE TABLE t; TABLE t` on the mirror returned no row, although a shard had an unpublished `t`. So did a rename. | Only a name that another source publishes waited for the [lookup](j1-unpublished-table.md). | Every name does. A query waits up to 5 s for it. | `UnpublishedTableTest` |
| A new shard had run `SET SCHEMA`. A sum was 10 of 20, and a dropped column was readable. | [Predecessors](j2-new-source-is-matched-by-names.md) had to share the schema. | They can share the name instead. | `MigratedSourceTest` |
| A new shard published its renamed table after its first reading. Each name had half of the rows. | Only the first reading looked for predecessors. | A later one considers the tables that the source has lacked since its creation. | The same |
| A new shard's column list omitted a renamed column, which halved a sum. | Only a published column counted as new. | An unpublished one counts too. | The same |
| After `DROP COLUMN`, a staged source's copy became readable on activation. So did the new name of a staggered rename. | The hidden column preceded the [exclusion](j4-copy-of-an-excluded-column.md), so it was not new. | `DROP COLUMN` also drops the columns that no query has seen yet. | `ExcludedColumnTest` |
| A table in `excluded_tables` was renamed, and returned with its dropped column. | Its mapping named no mirrored table. | It inherits from the table of its former name. | The same |
| A reference source that lacked or excluded the table gave 0 rows. | No check covered it. | The table fails. | `UnpublishedTableTest` |
| A pushed insert stored NULL for each omitted default of a table that PostgreSQL had created, even for `DEFAULT 5`. | The connector read no defaults. | It records those columns as [computed](j15-computed-default-stores-null.md). | `ShardDifferenceTest` |
| `DEFAULT ('now'::text)::date` gave each row the date of `CREATE TABLE`. | Casts counted as constant. | It is a computed default. | `PushedMigrationTest` |
| A log's `Price` moved from `price` to a new `"Price"`, and `Draft` from a renamed table to a new `draft`. | A [reuse](h400-resend-uses-later-names.md) ignored the sender's fallback to lower case. | It includes that. | The same |
| With `--null`, a one-column file lost the key `''`. | The parser skipped empty lines. | Such a line is a [blank row](h381-blank-csv-row.md). | `FileLoadTest` |

## Rejected

- Failing at once while a lookup is pending: a script that creates a table and reads it would fail at random.
- Pairing every new table with any similar one that its shard lacks: two shards that create tables in different orders would fail both.
- Pairing all tables of one name: with a schema for each tenant, each would need `RELOAD TABLE`. A database with that name in several schemas is exempt.
- Copying a constant default to the mirror: the shards' defaults can differ.

## Wrong guess

The wait for the lookup first stopped the connector's own reads, whose catalog has no bindings, so that every table seemed to be unfilled. Backfills
then fell back to reloads, which failed two cases of `ShardDifferenceTest`.

## Cost

A view of a column fails until it is replaced, if the operator drops another column while only some shards have reused the first one's name.

## Not bugs

An enum whose labels are exchanged, converted and exchanged again between two readings looks like a `USING` clause that changes values. Reference sources with unequal copies
contradict the operator's declaration. Both are [assumptions](../../docs/guarantees.md#assumptions).
