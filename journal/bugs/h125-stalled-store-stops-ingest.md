# H125: ingest stopped far below `log_budget` while S3 gave no answer

Found by an independent test of the core, in 2 of 5 runs. Script: `tools/repro/storage/stalled_store_stops_ingest.py`.

**Cause.** Write buffers move to the local disk only after their upload has failed, and a stalled upload lasts 80 s or more.

**Fix.** A background upload that has run for 1 s starts a probe. If neither that nor any other request is answered within 5 s plus the previous
probe's latency, the upload is aborted, and the stall is handled like an error. Spilling beside the running job was rejected: that job can hold
most of the buffers, and every storage thread.

**Test.** `StalledUploadTest`.

**Cost.** One virtual thread per upload, and one listing a second while an upload is slow. A store that stalls only writes is still found by their timeout.

## It recurred during the work on 0.5.0

The script failed once beside other tests, and three of three times when three copies shared 4 cores.

**Cause.** A spill could start only in the second after a failed flush, and only if no checkpoint had reserved the buffers by then. A failed checkpoint was followed by a flush, and that by the next
checkpoint. Each encoded all buffers again before it failed. Buffers now wait for the checkpoint and are larger, which probably made this likelier. The write budget and the shared memory budget were wrong guesses.

**Fix.** Spills start before the retry of a flush, and also while it runs. After a failed checkpoint, the next waits up to 30 s for a flush to succeed.

**Test.** `MemoryBoundTest.spillsWhileFailingCheckpointsAndFlushesAlternate`.
