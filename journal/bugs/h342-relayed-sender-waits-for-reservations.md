# H342: a relayed sender stopped for 5 s at its first changes to many tables

**Found by** an independent test of the core, by reading. `tools/repro/log/relayed_sender_waits_for_new_tables.py` shows it. It was never released.

**Cause.** After 32 tables, `MemoryAdmission` waits until each serving replica has reserved memory for the batch, but a relayed sender gives the batch to one member.
It reached the others only by timeouts. Each raised the mean time to save, and so the next timeout, until the wait for reservations expired.

**Fix.** A replica that is left out, and sees a peer's reservation, asks the sender for that one item.

**Rejected.** Not waiting for such a replica: a relay could then save a batch that it cannot restore. Leaving timeouts out of the mean: a slow link would then get three copies of each large batch.

| One run of the script each | Highest lag |
| --- | --- |
| 0.3.0, which reserves nothing | 138 ms |
| Before the fix, with two new tables a second | 158 ms |
| Before the fix, with ten | 8,460 ms, and 5,071 ms without an acknowledgement |
| After the fix, with ten | 113 ms |

**Test.** `MemoryAdmissionTest.relayedSenderNeedsNoTimeoutForManyTables`.

**Cost.** Such a batch is sent twice. The request is a `Missing` with a rewind count that no sender has, so a client of 0.3.0 ignores it and keeps the delay.
