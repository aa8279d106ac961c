# H150: each new term accepted a window of batches despite backpressure

**Found by** restoring `MembershipTest.votersChangeAfterOneSealUnderBackpressure` after a review of the tests. It has no script.

**How it showed.** The test failed with 9 of 30 seeds. Most had another leader than it assumed, since a leader whose replay fails now hands over; it follows
that now. In the traces, the log of a source that could write no checkpoint also grew by 30 to 60 entries after each seal.

**Cause.** The leader's first notice, which asks to stop the writer, reached the followers with the Open entry. They dropped it, because they had not
seen that entry yet, and appended the sender's items until the next notice.

**Fix.** A follower keeps such a notice until its log is delegated. The test passes with 30 seeds. **Cost.** None.
