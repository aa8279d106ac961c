# A17: with one node down, `backup` never found a cut

**Found by** an independent test of the operator's tools: `tools/repro/operator/backup_never_ends_with_a_node_down.py`.

**How it showed.** With a dead node and checkpoints 2 s apart, the command timed out and said that the source had written no
checkpoint.

**Cause.** A hold counted only if two consecutive polls named the same checkpoint, and each poll waited 3 s for the dead
node.

**Fix.** Each hold is confirmed at once, by asking only that source's leader, and is repeated if a newer checkpoint has come.
So the duration of a poll no longer matters, also with many sources on a slow store. After the first poll, only the nodes
that answered are asked, as long as they lead all sources.

**Rejected.** Ending the first poll as soon as every source has a report could take the saved position from a deposed leader.

**Test.** `CutSelectionTest.cutIsFoundAlthoughEachPollNamesANewCheckpoint`.

**Cost.** One more call between nodes for each hold.
