# H32: a source that was being restored filled the log

**Found by** an independent test of the fix of D13: `tools/repro/storage/replay_of_many_deferred_changes.py --busy-sender`.

**How it showed.** After a corrupt file was put back, an undamaged source could not save for 30 to 62 s.

**Cause.** The restore replays the deferred changes, and writes no checkpoint meanwhile. Its sender was still acknowledged, because only a
failed replay limited a source to a tenth of the log.

**Fix.** That limit also holds while the leader restores, for any reason.

**Test.** `ObjectRecoveryTest.longRestoreLeavesRoomInTheLogForOtherSources`.

**Cost.** A sender waits during its leader's restore if its source holds over a tenth of the log.
