# H341: a revoked snapshot refused all new transactions at its timestamp

**Found by** an independent test of the core, by reading. `tools/repro/stress/revoked_snapshot_refuses_new_transactions.py` shows it, also on 0.3.0.

**Symptom.** A full disk revoked an idle transaction's snapshot while a source was silent. After space was freed, a new `REPEATABLE READ` transaction still failed with `40001`.

**Cause.** `ClusterPins` revoked a timestamp for as long as any lease had it, and with a constant watermark all leases have the same.

**Fix.** It revokes the leases that have the timestamp at that moment. A later one takes a new pin, which keeps no replaced file.

**Test.** `OverlappingLeasesTest.leaseThatStartsAfterARevocationIsPinned`. **Cost.** None.
