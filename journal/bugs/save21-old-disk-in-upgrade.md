# SAVE21: during an upgrade, a lost node replaced recovered objects if a survivor had an old disk

- **Found by** reading the fix of [SAVE12](save12-lost-node-replaces-recovered-objects.md), and then shown by `operator/lost_node_overwrites_file_in_upgrade.py`.
- **Symptom.** The cut-off leader and the recovered source both uploaded `14-1.listing`, and the lost node's arrived last. Rows vanish if that object is a data file.
- **Cause.** Below feature level 4 a recovery reuses upload terms. It was refused only if the survivors could lack saved entries with current disks.
- **Fix.** It is refused whenever the command needs `--lost-nodes` and continues a log, until the remaining nodes are upgraded. For one lost node beside a
  restarted one, `--current-disks` lets the operator rule the old disk out instead, because a large cluster cannot be upgraded while a source waits.
- **Rejected.** No record proves a disk current: those of commits can be delayed like the uploads, and those of stops do not name a log position.
  Skipping indexes needs an atomic rewrite of the longest log, which can be on a node of 0.5.0. That release's uploads are unconditional.
- **Cost.** Such a recovery needs one more option, or the rest of the upgrade.
- **Tests.** `OperatorRecoveryTest.lossOfOneNodeBesideARestartNeedsTheUpgradeOrCurrentDisks`, and the script.
