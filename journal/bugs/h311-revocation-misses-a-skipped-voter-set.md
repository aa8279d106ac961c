# H311: a revocation missed a majority of a catalog version that its node had skipped

**Found by** an independent test of the fix of [H137](h137-revocation-misses-an-older-majority.md): `tools/repro/operator/revoke_misses_skipped_voter_set.py`.

**How it showed.** While a gateway was cut off, one node was drained, two were partitioned, and another joined. `DROP ROLE` then succeeded on the gateway, and the role kept reading.

**Cause.** `VoterHistory` saw only the versions that its node had loaded.

**Fix.** A skipped version counts like the time before the node's start: any two voters that have not confirmed a later version can be a majority.

**Test.** `CatalogConfirmationTest.revocationCountsTheMajorityOfASkippedCatalog`.

**Cost.** On a node that has skipped a version while two machines were unreachable, a revocation fails with `08007` until one returns or is removed.
