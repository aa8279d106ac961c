# A13: one checkpoint without a position made `admin recover` fail for all sources

**Found by** an independent test of the operator's tools: `tools/repro/operator/recover_fails_without_a_checkpoint_position.py`,
with and without `--damage`.

**How it showed.** A finished source had a checkpoint from 0.1.0, or a damaged `position` object. The command recovered nothing and
advised dropping that source, although two logs were intact.

**Cause.** The plan read the position before it looked at the logs, and one source's error ended the command.

**Fix.** Without a position, the checkpoint's name still shows whether a log continues it: the log must reach its upload term, and
must not name a checkpoint that has been deleted as garbage. Only a source with no such log fails. The others are recovered, and
the error has a line for each source. An unconfirmed order no longer hides the lines of earlier sources either.

The scrubber now reads the position of each idle source, and has a new checkpoint written if it is missing or damaged. So the source
can also continue without its log, and the elections' check against old disks works after a restore.

**Test.** `RecoveryEvidenceTest.logContinuesACheckpointWithoutAReadablePosition` and
`sourceWithoutALogOrAPositionDoesNotStopTheRecoveryOfOthers`.

**Cost.** One listing and one read for each idle source in each pass of the scrubber.
