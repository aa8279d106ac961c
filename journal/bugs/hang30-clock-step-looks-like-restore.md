# HANG30: after a clock step, nodes took their own disks for restored ones

- **Found by** an independent test of the cluster under clock faults.
- **Symptom.** The clocks of all nodes stepped back by an hour, and the nodes then crashed and started in new containers. Each waited for `admin replace-node`, although its disk was intact.
- **Cause.** A log file whose mtime precedes its creation counted as put back by `rsync` or `tar`. A write after the step leaves the same two times.
- **Fix.** A tool sets only the mtime, so a copy's ctime does not precede its creation. After the step it does. `FileTimes.isCopy` has that rule, for the log and for a directory store.
- **What remains.** If such a file is not written again, and something changes its owner or mode once the clock has passed its creation, the disk counts as replaced. That loses nothing.
- **Cost.** None.
- **Test.** `FileTimesTest`, and `log/clock_step_makes_disks_look_restored.py`, which sets both times in a disk image as the kernel would.
