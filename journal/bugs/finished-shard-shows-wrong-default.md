# A finished shard showed another value than a new column's constant default

**Found by** an independent test of clients: `tools/repro/postgres/finished_shard_shows_wrong_default.py`.

**Cause.** `ColumnDefaults` made three guesses.

- It took `attmissingval` for a constant, but PostgreSQL also stores the one result of `now()` or `current_database()` there.
- After a rewrite, which clears that value, it took the declared constant, which can be newer than the column. That came with the fix of [SOURCE5](source5-unknown-default.md).
- Without a rewrite, it took NULL also for a column that the same transaction backfilled and made `NOT NULL`.

**Fix.** A default whose expression has a function that is not immutable is unknown, and so is the backfilled column's. After a rewrite, `DefaultSampler` compares the constant with
the table's first 1,000 rows. Another value, or a lock that it cannot get in 250 ms, makes it unknown.

**Rejected.** Counting every constant after a rewrite as unknown would refuse `ADD c int DEFAULT 2, ALTER id TYPE bigint`. The catalog has no proof: `SET DEFAULT` replaces the
rows of `pg_attrdef` and `pg_attribute`, and with them the `xmin` of the addition. Taking only literals for constants would refuse arrays, enums and `2 * 3`.

**Second fix (SOURCE32 to SOURCE34).** Independent tests and a review found three more cases: a `now()` that was dropped before the reading counted as a constant, an empty table confirmed any constant, and
`text DEFAULT 0` was refused. One rule covers them: a value counts only if the declared default is a constant and the older rows have it.

- Without a rewrite, `attmissingval` is their value. A default that is gone, or another literal, confirms nothing. The value stays the mirrored default, so no row is rewritten and `RELOAD TABLE` accepts it.
- After a rewrite, the sample needs a row that is no newer than the column's last DDL.
- Built-in casts, operators and formatting functions are constant even if they are stable. A cast through text counts by its input function, because `'now'::text::date` is none.

Evaluating the default again would take `current_database()` and `CURRENT_DATE` for constants. Trusting a dropped default by its type would miss `current_setting('app.shard')::int`.
A default that replaces the first is compared only if it is a literal of a built-in type.

**Tests.** The `finishedShard` methods of `AddedColumnTest`, and `rowsThatAreNewerThanADefaultDoNotConfirmIt`.

**Cost.** One query for each column that is added with a constant and a rewrite. Beside a finished or pushed source, a default such as `now()` is written to the first shard's mirrored rows.
A migration that adds a constant and drops it at once, as Django's do, leaves the same catalog as one with `now()`. A finished shard then needs one `RELOAD TABLE`.
