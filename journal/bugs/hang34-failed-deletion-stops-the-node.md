# HANG34: a failed deletion of a spill file stopped the node

- **Found by** an independent test of the cluster under overlapping faults.
- **Symptom.** The node exited when an `unlink` failed. A full btrfs or ZFS can refuse one.
- **Cause.** `PacedCloser` threw on its own thread, and an uncaught exception is fatal.
- **Fix.** It logs one warning, and repeats the deletion after 1 to 64 s until it succeeds.
- **Rejected.** Only logging, which would keep the file's space until a restart.
- **Cost.** None.
- **Test.** `PacedCloserTest.repeatsAFailedClose`.
