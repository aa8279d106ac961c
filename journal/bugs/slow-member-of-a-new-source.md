# A member with a slow disk missed a new source's start, and stayed unready

**Found by** `FailoverTest.diskCanBeLostAsSoonAsANewSourceIsReady`, whose set-up failed after a change to checkpoints had shifted the simulator's
timing. Its member's writes take up to 2 s, so it stores about 20 entries per write while the sender adds 400 a second.

**Cause.** A member counted as caught up only once it had reached the leader's *latest* commit index. That is a moving target. The member reached
it only at the source's start, or by chance with a very recent snapshot. Safety needs only what was committed when it was confirmed.

**Fix.** The member catches up in rounds, each to the commit index at the round's start. It is done when nothing is missing, or when a round has brought it no closer.

**Rejected.** One round only. A node that is still gaining would report ready early, and the next step of a rolling restart would stall its sources.

**Test.** `FailoverTest.slowMemberThatMissesTheStartOfASourceBecomesReady`. The first test has its original set-up again, at six start offsets.

**Cost.** A node whose disk cannot keep up is ready. If another member then stops, the source saves at that disk's pace.
