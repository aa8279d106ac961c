# H31: `restore` can choose the backup of a restored copy

**Found by** an independent test of the fix of H70: `tools/repro/operator/restore_takes_drill_with_silent_source.py`. It is open.

**Cause,** by reading. `BackupChooser` lets a restored cluster replace the original if its cut is not earlier. While one source is silent, all
cuts are equal, although the original has more transactions of another source.

**Not attempted.** Comparing each source's sequence in the two manifests would tell them apart.
