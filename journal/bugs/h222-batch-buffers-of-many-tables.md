# H222: the batch builder kept the largest buffer of every table

**Found by** an independent test of the core, with `tools/repro/postgres/batch_buffers_of_many_tables.py`.

**Symptom.** A PostgreSQL source with 400 tables of 9,000 rows ran its leader out of heap, and one transaction over them was never mirrored.

**Cause.** `ChangeBatchBuilder` reused each table's buffer, and never shrank or removed one. A table that had once filled a batch kept about 1 MiB.

**Fix.** The buffers report their growth. Above 4 MiB in all, the builder drops them and its output arrays after the batch. `ingest` and the Java client
use the same class. The connector's decoder of each table also kept its last message, of any size, and now drops one above 2 KiB.

**Rejected.** Shrinking each buffer to a fixed size: the sum would still grow with the tables, including dropped ones.

**Test.** `BuilderMemoryTest`.

**Cost.** A sender that writes to more than about 1,000 narrow tables, or 150 of 100 columns, allocates their buffers again.
