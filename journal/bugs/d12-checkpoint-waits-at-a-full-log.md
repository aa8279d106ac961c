# D12 (K4): at a full log, each checkpoint waited 2 s for a seal

Found in a cluster benchmark whose preload filled `log_budget = "4g"` (`lag-spikes.md`). It has no script.

## Cause

The entry that commits a checkpoint passes through the sender, behind batches that the full log refuses until that checkpoint frees it.
Only the general timeout of 2 s ended the wait.

## Fix

If the log is full and a Checkpoint or Assign uploader entry waits, the leader seals the epoch after 50 ms without progress. Admitting the
batches before the entry was rejected, because the disk may be the limit.

## Test

`FullLogTest.checkpointAtAFullLogDoesNotWaitBehindRefusedBatches`. `d12-rolling-restart.md` has a run of that size on one machine.

## Cost

The same number of elections, sooner.
