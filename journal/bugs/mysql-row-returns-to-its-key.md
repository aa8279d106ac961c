# A MySQL row that returns to its key during a load in chunks is lost

`MysqlServerTest.loadIsExactBesideWritesThatMoveKeys` ended with 121 of 181,764 rows missing, on a busy machine where its interrupted load took 220 s. The code was the same in 0.6.0.

An update that moves a row from the loaded keys into the current chunk is replayed there as an insert. While a table loads, `RowImageDecoder` also deleted the update's old key.
If the row had moved back meanwhile, the stream had already inserted that key again, so the replay deleted the current row.

Only an update that stays an update now deletes its old key. The test's writer now moves rows out and back in 40 rounds. PostgreSQL's decoder has exact snapshots, and no such delete.

## Open: the stream's speed beside chunks

The stream asks the server to compare each changed key with the loaded range, one round trip at a time. The test's unpaced writer outran that in every run on an idle machine:
the lag was 20 s after 30,000 rows, and each chunk waits for the stream. The writer now waits while the lag exceeds 500 ms, because tests assert no speed.
The remedy in the product is to test all keys of an event in one query, which `ChangeApplier.KeyTester` allows.
