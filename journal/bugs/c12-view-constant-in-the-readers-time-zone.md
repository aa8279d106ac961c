# C12: a view's timestamptz constant followed each reader's time zone

**Found by** an independent test of definitions: `tools/repro/definitions/view_literal_follows_reader_time_zone.py`.

**How it showed.** A row was in the view for a reader in Asia/Tokyo, and absent for one in UTC.

**Cause.** An untyped constant whose value depends on the session remains a cast, which ran in the reader's session.

**Fix.** The view's binding has the creator's time zone and transaction timestamp, with which `ViewExpansion` evaluates such casts, including those of
`'now'` and `'today'`. A cast from text still runs at each use, as in PostgreSQL.

**Rejected.** Assuming UTC for earlier views would change their answers; their zone is not known, so they behave as before until they are replaced.

An independent check then showed that a `regclass` constant followed the reader's search path
(`tools/repro/definitions/view_regclass_follows_search_path.py`). It is now a reference in the binding, like a name in `FROM`.

**Test.** `ViewMeaningTest.timeConstantsKeepTheirValues`.

**Cost.** Two fields per view in catalog format 4.
