# `backup` and `restore` made other programs' files private

**Found by** an independent test of the operator's tools: `tools/repro/operator/store_options_change_foreign_permissions.py`.

**How it showed.** Every file below `--to` lost the access of group and others, also when the command refused the directory.

**Cause.** The commands opened the directory as a node opens its own store, which it makes private recursively.

**Fix.** The commands change no permission. What they create is private through the launcher's umask.

**Test.** `DirectoryObjectStoreTest.sharedDirectoryKeepsThePermissionsOfOtherFiles`.

**Cost.** None.
