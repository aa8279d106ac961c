# H212: a replica reported an S3 error minutes after the fault

An independent test of the core saw it once, and it repeated in 2 of 2 runs on four busy cores: `tools/repro/storage/store_fault_history.py --s3 --seed 12 --rows 40000
--padding-bytes 3000 --changes 15 --cache-size 64m --checkpoint-interval 2 --faults none,kill,pause,resize,resize,silence,alter_key,serving_replicas,wipe`.

**Cause.** The error ended only when the replica had caught up. Thread dumps showed it restored and replaying, but nearly always in a download, as was a serving replica:
the rows are four times the cache, and each partial update reads one.

**Fix.** An I/O error is no longer reported once the restored store has run for 10 s. Backpressure still counts it until the replica serves, so that a failure
that repeats less often cannot fill the log.

**Left.** Catching up is no faster, so the script can still miss its 120 s with that cache.

**Test.** `ReplayErrorTest`.
