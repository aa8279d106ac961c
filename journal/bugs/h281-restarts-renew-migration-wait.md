# H281: a query waited far longer than 5 s for a table that kept refusing snapshots

**Found by** `tools/repro/postgres/generated_citext_loses_operator.py`, whose client timed out after 30 s once [H243](h243-generated-citext-operator.md) was fixed.

**Cause.** Each new limit is a catalog version, which plans the statement again, up to 1,000 times. Each attempt had its own timeout.

**Fix.** The attempts share the timeout, and end with `55000`.

**Test.** `DdlPositionTest.queryFailsIfItsTableKeepsRefusingNewerSnapshots`. **Cost.** None.
