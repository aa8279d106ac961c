# H70: `backup --keep` deleted another cluster's backups

**Found by** an independent test of the operator's tools, as a lead. Script: `tools/repro/operator/keep_deletes_backups_of_another_cluster.py`.

**How it showed.** A drill cluster ran the production cron job, `backup --keep 1` to the same store. That deleted production's only
backup, and `restore` then returned the drill's older rows.

**Cause.** "Old" and "newest" were decided by name, over all manifests of the store.

**Fix.** `--keep` counts and deletes only backups of the incarnation that it has just backed up. A damaged manifest does not count as a kept
backup. `restore` without `--backup` takes the newest only if its cluster supersedes each other one: it has the same origin and no older cut,
and it is either the original or began its backups after the other's last. Otherwise it lists each cluster's newest backup.

**Rejected.** Refusing a store of another cluster would fail the first backup after a real restore. Always asking for `--backup` with two
clusters would break a scripted second restore. A drill that has its own newer data, and whose backups all follow production's last one,
looks exactly like that, so it is still taken as the newest.

**Tests.** `BackupStoreTest.deletionLeavesTheBackupsOfOtherClusters` and the two that follow it.

**Cost.** The backups of a cluster that no longer exists stay until the operator deletes them. `restore` reads every manifest.
