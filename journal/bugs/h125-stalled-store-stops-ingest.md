# H125: ingest stopped far below `log_budget` while S3 gave no answer

Found by an independent test of the core, in 2 of 5 runs. Script: `tools/repro/storage/stalled_store_stops_ingest.py`.

**Cause.** Write buffers move to the local disk only after their upload has failed, and a stalled upload lasts 80 s or more.

**Fix.** A background upload that has run for 1 s starts a probe. If neither that nor any other request is answered within 5 s plus the previous
probe's latency, the upload is aborted, and the stall is handled like an error. Spilling beside the running job was rejected: that job can hold
most of the buffers, and every storage thread.

**Test.** `StalledUploadTest`.

**Cost.** One virtual thread per upload, and one listing a second while an upload is slow. A store that stalls only writes is still found by their timeout.
