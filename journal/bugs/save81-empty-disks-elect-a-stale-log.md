# SAVE81: two empty disks elected a stale log, and saved transactions were lost silently

**Found by** an independent test of recoveries, and reproduced by `tools/repro/operator/restored_cluster_elects_with_empty_disks.py`. Release 0.5.0 has it too.

**How it showed.** In a source that had been restored or recovered, two members saved transactions without the third, and lost their disks.
The source continued from the third log with no error, and `admin recover` found nothing to do.

**Cause.** A unanimous election is refused only if a majority of the voters is *blank*, and a member stopped being blank without regaining what it had lost:

| Event | When it happened to two empty disks |
| --- | --- |
| It discarded its log to enter an epoch | In any source that was ever restored or recovered |
| It voted, also in an election that failed | An obsolete leader sealed its term, which needs no PreVote |
| It stored an entry or a snapshot | A leader had not yet resigned. That leader also confirmed both, each as the witness of the other. |

One variant, a recovery from a log with the survivor as the preferred leader, passed because of the order of campaigns. The survivor asked first, before the others
had entered the epoch, and its PreVote ballot keeps each member's first response. A restart of the survivor then lost the transactions. The kind of recovery does not matter.

**Fix.** A member is blank from an empty or discarded log until it is confirmed, or votes for an empty log, as in a source's first election.
A recovery starts with one voter and admits only confirmed members, so a voter that must discard its log for that epoch has an old disk.
A blank member reports a flag, and is no witness for the confirmation of another blank one. Release 0.5.0 ignores the flag, and no format changes.

**Rejected.** Keeping `blank` only across the discard leaves the other two events. The catalog's record of replaced disks does not say whether one has caught up since.

**Cost.** A member's first confirmation waits for one synced record. A second disk that is lost before the first one's replacement is confirmed needs `admin recover`.

**Test.** `EmptyDisksTest`.
