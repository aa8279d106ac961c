# WRITE34: a writable table does not follow a renamed enum value beside a finished shard (open)

- **Found by** the fix of [WRITE13](write13-new-enum-label-breaks-table.md), which left this case.
- **Symptom.** The running shards rename `a` to `x`. A join of an earlier copy with the mirrored column then fails with `42883` for good.
- **Cause.** The finished shard's rows keep `a`, so the mirrored column has one value under two labels. The copy does not record which shard a row came from.
- **Attempt.** The copy followed once the running shards had renamed the value. The join then ran, and returned 3 of its 4 rows, without the finished shard's match. A refusal is better than that wrong answer, so it was reverted.
- **Not tried.** Renaming the finished shard's stored labels, which needs a map in every scan, filter and cache of a mirrored table.
- **Test.** `postgres/copied_enum_follows_lagging_shard.py --case finished_shard`
