# H211: a leader whose replay waited for a stalled object store kept leading

An independent review of [H25](h25-leader-with-a-stalled-object-store.md) suspected it, and the simulator showed it. It has no script.

**Cause.** Only a tick of the replay thread marked a checkpoint as due, and no tick is sent while one is pending. So the store was never probed, and no member wrote checkpoints.

**Fix.** `ReplaySession` also evaluates the schedule while a tick is pending.

**Test.** `FullLogTest.leaderWhoseReplayBlocksOnAStalledObjectStoreIsReplaced`.

**Cost.** A slow replay thread can now cause H25's listings too.
