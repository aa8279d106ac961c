# A7: a pinned checkpoint's objects were deleted during a slow upload

**Found by** an independent test of replay and storage, with `tools/repro/storage/pinned_checkpoint_deleted_during_slow_upload.py`.

**Symptom.** One PUT took 20 s while a transaction was open. The listings of the transaction's checkpoint were deleted, the transaction hung
after a restart of both replicas, and every later pass of the collector failed.

**Cause.** Nothing from the first number of the oldest unfinished job on was garbage. That included replaced manifests, but not the older
objects that they reference. The search for a pin's manifest saw only garbage, so it retained nothing.

**Fix.** Every manifest before the committed one is garbage, so the search sees it. That also restores the rule that a manifest is
deleted before its objects, on which the detection of damage relies. A manifest that lacks an object, such as the late one of a deposed
uploader, no longer hides an older, complete one from the collector or from a reader, and no longer fails the pass.

**Rejected.** Searching all manifests but keeping the replaced ones: they would outlive their objects, and a lagging replica would report damage.

**Test.** `PinnedCheckpointTest`.

**Cost.** Opening a pinned checkpoint reads its listings twice.
