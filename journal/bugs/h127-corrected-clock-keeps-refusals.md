# H127: a corrected clock caused refusals while another source was silent

An independent test of the core set a source's clock 1 s ahead for 0.1 s. With another source silent and excluded, fresh snapshots were still refused
20 s later (tools/repro/log/corrected_source_clock_keeps_refusals.py).

**Cause.** The leader's [estimate of the clock](../decisions/lag-bound.md) keeps each timestamp until the horizon passes it, and the silent source had stopped the horizon.

**Fix.** While the horizon is over 1 s behind a source, each gateway keeps that source's contacts of the last 1 to 2 s (`RecentContacts`). A transaction that a snapshot excludes
was received after the last contact whose commit the snapshot includes, which bounds its age. The lower of the two bounds counts. Older snapshots, and a
gateway without such contacts, use the leader's estimate.

**Rejected.** Expiring the leader's estimate by time. When the silent source returns, the snapshot passes through the skewed timestamps, and its lag would be too low by the skew.

**Test.** `WatermarkTest.correctedClockStopsCountingWhileAnotherSourceIsSilent`, which also checks the bound at older snapshots.

**Cost.** Three small objects per report while the horizon is stopped.
