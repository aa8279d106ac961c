# HANG33: some kinds of a full disk stopped the node

- **Found by** an independent test of the cluster under overlapping faults, by reading the code.
- **Symptom.** The log failed instead of waiting for space, in a translated locale, at a quota, or without a free inode.
- **Cause.** It recognized only the English text of `ENOSPC`, and only in a write.
- **Fix.** The JDK gives no error number, so `SystemErrors` compares with the C library's own texts for `ENOSPC` and `EDQUOT`. The creation of a segment waits too.
- **Rejected.** Repeating a failed sync of the directory, whose later success would prove nothing.
- **Cost.** None.
- **Test.** `WriteAheadLogTest.repeatsAWriteThatExceedsTheQuota` and `repeatsTheCreationOfASegmentUntilTheDiskHasSpace`. A write to `/dev/full` was also classified correctly in German, with UTF-8 and Latin-1.
