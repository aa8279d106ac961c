# H172: with thousands of tables, each row was flushed to a file of its own

**Found by** `tools/repro/stress/random_schema_load.py`, of which one 30-minute run did not catch up within 300 s.

**Symptom.** In round 18 of seed 2801, nine sources write a row a second to each of 720 tables on `1g` nodes. Replay applied about 400 rows a second, an
unrelated source lagged by over 200 s, and the cluster took 240 s to catch up, on four cores that another test shared.

**Cause.** A write buffer allocated the bitmap of 32,768 rows, 4 KB, with its first row. One row in each of a node's 4,320 tables filled the buffers' 31 MB
of heap, so each transaction caused a flush of every table, and replay paused for it.

**Fix.** The bitmap has one word until the buffer has more than 64 rows, and such a buffer is charged 2 KB instead of 5 KB besides its rows.

**Rejected.** Buffers of a smaller capacity: their boundaries would differ more between replicas. A smaller charge alone: the memory is real.

**Tests.** `ManyTablesMemoryTest.buffersSeveralRowsOfEachOfManyTablesWithoutAFlush`. `bitmapGrowsUnderPinsAndAfterTheAdoptionOfItsFirstRows` checks snapshots
across the growth.

**Cost.** One comparison per slice of replay, and the bitmap's reference is volatile. With about 2.5 times as many busy tables, replay waits for flushes in the same way.
