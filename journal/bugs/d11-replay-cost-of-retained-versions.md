# D11: replay slowed down with every retained version

**Found by** independent tests of storage and of its limits, with `tools/repro/storage/replay_cost_during_source_outage.py`
(both cases) and `tools/repro/stress/truncates_stall_while_source_is_down.py`.

**Symptom.** While one source was down, another fell to about 13 truncations a second, or to 13,000 changes a second if it
deleted and inserted the same keys.

**Causes and fixes.**

- Each flush planned files for all pending row groups, scanned all epochs for each, and used only the first plan. It now plans one
  file, and `TableVersion` finds an epoch by binary search.
- That left a lag of 8.6 s. Each truncation ends a write buffer, and one upload per buffer could not keep up once they filled their share
  of the heap. Up to 64 small files are now flushed as one pack.
- A deleted key is not in the hash table, so each insertion listed all its versions in the runs. `DeadVersionCache` now records, for a key with
  over 32 of them, the row id below which all are dead. A later lookup reads only newer runs, so a version is read once per merge. The
  cache counts against the heap of row copies' records, and is freed once the horizon moves.

**Rejected.** Reading only a key's newest entry. Merges do not order the entries of one code by row id, so stored runs cannot tell
which is the newest, and a hashed code can belong to several keys.

**Tests.** `StalledHorizonTest.readsTheDeadVersionsOfAReinsertedKeyOnce` and `FlushPlanningTest`, which count the work, and `FileSizeTest.packsTheFilesOfManyTruncations`.

**Cost.** One more branch per entry that a lookup finds in a run.
