# `admin drain` of a dead node returned before the replacement voted

**Found by** reading the balancer. There is no script.

**How it showed.** In a test of the planner, the dead node left the placement one round after its replacement had entered it. The
command then reported no replicas, while the source had two running voters and could not lose another node.

**Cause.** `MovePlanner.removeLostReplica` counted the members of the placement, whether or not they voted.

**Fix.** It counts voters. The command also ends normally if the balancer has removed the empty node between two of its polls; it
used to fail with "does not exist".

**Rejected.** Asking the members for their voters from the command would wait for a paused node in each poll.

**Test.** `MovePlannerTest.lostVoterStaysInThePlacementUntilItsReplacementVotes`.

**Cost.** The command takes as long as the replacements' catch-up.
