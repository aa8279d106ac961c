# H151: a slow member never became ready while terms changed

**Found by** running `FailoverTest` at feature level 1 again, after a review of the tests. It has no script.

**How it showed.** `slowMemberThatMissesTheStartOfASourceBecomesReady` failed in 3 of 20 runs.

**Cause.** [The earlier fix](slow-member-of-a-new-source.md) measured a member's progress within one term, and required a commit of the current term. Seals
every 2 s restarted both. A member that was far behind also took over a minute for the round that shows that it gets no closer.

**Fix.** `CatchUpProgress` outlasts terms, a commit of the term of the confirmation suffices, and a round ends after 10 s. With only the first two, 2 of 40 runs
still failed. All 40 pass now.

**Cost.** A confirmed member that has got no closer to the leader for 10 s counts as ready.
