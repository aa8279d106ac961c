# Recovery paired a manifest with an earlier checkpoint's position

**Found by** reading `ObjectRecovery`. There is no script.

**How it showed.** In the simulator, a store had one checkpoint's position without its manifest, as a copy that was taken between the two
uploads has, and a later manifest without its position, as a repair from a cache leaves. `admin recover` continued the later rows from the
earlier sequence, so the sender repeated transactions that those rows already had, and replay failed on their timestamps.

**Cause.** Only the order of the names connected a position with its manifest.

**Fix.** Consecutive numbers prove the pair. Otherwise recovery reads the manifest, and skips it if the position was uploaded before
its `firstRetainedNumber` or ends before its last commit. The guards against old logs keep using the position as a lower bound.

**Rejected.** Naming the position in the manifest would not help with stored checkpoints.

**Test.** `OrphanedPositionTest`.

**Cost.** At most one more read per source in `admin recover`.
