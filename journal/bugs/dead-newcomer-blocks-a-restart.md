# A new node that died before it joined stopped sources at the next restart

**Found by** an independent test of the log: `tools/repro/log/dead_new_member_blocks_restart.py`.

**How it showed.** A fourth node was killed just after sources were placed on it. After the other three restarted, those
sources elected no leader.

**Cause.** An election of restarted members needed every member of the placement, also one that had never voted.

**Fix.** A placement that only adds one member to three or more voters no longer counts (`Ballot.addMembers`). Two of the
voters store that member's admission, so one old disk cannot hide it. If it was admitted, it is a voter, and is needed as
before.

**Rejected.** Ignoring the placement altogether lets two members that were replaced while they were down elect an old disk.

**Test.** `BallotTest.threeRestartedVotersDoNotWaitForANewcomerUnlessItReplacesOne`.

**Cost.** None.
